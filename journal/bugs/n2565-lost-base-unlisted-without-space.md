# n2565. A fork without space for its base did not list that base's loss

**Found by.** An independent tester, in the fix of n2371.

**Symptom.** A fork fitted its node once but not twice, and its source lost a chunk. The fork was repaired, but `lost` stayed empty and each `verify` gave `backlog_full` (P8, C13).

**Cause.** Only the copy of the base shows that it is lost, and that copy failed before its first read.

**Fix.** After such a refusal the base is read without an output file, once for each repair. The rebuild of a damaged oldest snapshot does the same. Cost: that read. If the base is intact, `verify` still gives `backlog_full` until there is space to copy it.

**Test.** `TestLostBaseIsListedWithoutDiskSpaceForItsCopy` in `test/lifecycle`.
