# n2376. A healed record stopped the backup of a shared fork

**Found by.** An independent tester.

**Symptom.** A shared fork lost one copy of its manifest. `verify` rewrote it and hung. The fork did not fit its node, so it stayed unprotected and listed no restorable point until it was moved (C7, B2).

**Cause.** A request starts a repair generation after any damage, which ends a fork's sharing.

**Fix.** A healed record alone starts no generation for a shared fork, as in a scheduled check.

**Test.** `TestVerificationThatHealsARecordLeavesAForkShared` in `test/lifecycle`.
