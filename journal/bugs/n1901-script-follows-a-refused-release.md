# n1901. A script of the Go driver ran after a refused RELEASE

**Found by:** an independent tester, with the Go driver.

**Symptom:** The outermost `RELEASE` got `rate_limited`. The next `Exec` had two inserts, which were acknowledged and never committed (P6).

**Cause:** The fix of [n1771](n1771-script-joins-an-abandoned-transaction.md) covered only unread requests. After any other possible end, the driver's appended conditional `ROLLBACK` still counted as an end.

**Fix:** It counts only if the refused request had no other possible end, so that a refused script can be repeated. Cost: a refused script that has a `ROLLBACK` of its own, or that a node of an earlier release refused, may fail again when it is repeated.

**Test:** `TestScriptRunsAfterARefusedScriptOnlyIfThatHadNoOtherEnd` in `internal/server/api`.
