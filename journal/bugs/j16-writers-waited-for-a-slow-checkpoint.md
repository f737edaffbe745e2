# j16. Writers waited 30 s for the write lock

**Found by.** Load tests; the cause was found by reading.

**Symptom.** In three runs on a loaded disk, writers failed after 30 s.

**Cause.** At the limit of dirty memory, the lock's holder waited for the end of the running checkpoint, which frees its memory only then. A test with a slow disk shows that stall. The three runs were not reproduced, so this is their likely cause, not a proven one.

**Fix.** A waiting writer may add one byte for each eight that the checkpoint writes, so it advances at the disk's pace. That adds up to a quarter to a store's dirty memory. To stay within the node's budget, the pacing starts at three quarters of it.

**Test.** `TestWriterAdvancesWithASlowCheckpoint`.
