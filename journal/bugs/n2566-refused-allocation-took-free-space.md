# n2566. Each retry of a base's copy took all free space first

**Found by.** An independent tester, in the fix of n2371.

**Symptom.** A fork of 450 MB waited on a 400 MiB disk. Its use rose from about 60 to 361 MiB at retries, and 2 of 71 updates of a 10 MB neighbour failed (L2).

**Cause.** An allocation reserved and allocated 8 MiB at a time until it was refused.

**Fix.** It reserves its whole range first.

**Test.** `TestRefusedAllocationTakesNoSpace` in `internal/base/resource`.
