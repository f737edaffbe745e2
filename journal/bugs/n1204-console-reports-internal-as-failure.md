# n1204. The console showed `internal` as a definite failure

**Found by:** an independent tester, in the code. It was shown in a browser with a stub of the API, not on a cluster.

**Symptom:** After `internal`, the console said "Restore failed" and offered the undo of an earlier restore. Such a call may have taken effect (C1).

**Cause:** Only `outcome_unknown` counted as an unknown outcome.

**Fix:** For a fork or restore, `internal` does too. No cost.

**Test:** `TestInternalErrorOfARestoreHasAnUnknownOutcome` in `test/console`.
