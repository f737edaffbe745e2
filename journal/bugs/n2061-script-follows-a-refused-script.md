# n2061. A different script of the Go driver ran after a refused one

**Found by:** an independent tester.

**Symptom:** In a transaction, a script of the Go driver got `rate_limited`. That driver rolls back after a failed script, so the client sent no `ROLLBACK`. Its next script was acknowledged and never committed (P6).

**Cause:** The fix of [n1901](n1901-script-follows-a-refused-release.md) took any script for a repetition of the refused one.

**Fix:** open.
