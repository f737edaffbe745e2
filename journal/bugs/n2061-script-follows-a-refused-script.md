# n2061. A different script of the Go driver ran after a refused one

**Found by:** an independent tester.

**Symptom:** In a transaction, a script of the Go driver got `rate_limited`. That driver rolls back after a failed script, so the client sent no `ROLLBACK`. Its next script was acknowledged and never committed (P6).

**Cause:** The fix of [n1901](n1901-script-follows-a-refused-release.md) took any script for a repetition of the refused one.

**Fix:** Only the same script with the same arguments runs, by the digest of [n2053](n2053-refused-savepoint-script-cannot-be-repeated.md). Cost: another script fails with `unavailable`, and its appended `ROLLBACK` ends the transaction. So may a repetition, if the refusing node and the owner run different releases.

**Test:** `TestDifferentScriptDoesNotRunAfterARefusedOne` in `internal/server/api`.
