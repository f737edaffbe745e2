# e406. A query timeout was reported as an outage

**Found by.** An independent tester.

**Symptom.** A long query on a shared fork or a past point got `unavailable` from a healthy store.

**Cause.** The timeout ended a read of an absent page, and every failure of such a read had that code.

**Fix.** The error is `SQLITE_INTERRUPT`, unless that read had waited for 5 s or half the timeout. No cost.

**Test.** `TestTimeoutDuringAReadIsAnOutageOnlyIfTheReadStalled`.
