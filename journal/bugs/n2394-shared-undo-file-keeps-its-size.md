# n2394. The shared undo file kept its largest size

**Found by:** an independent tester, in the fix of n2005

**Symptom.** After the overload of n2392, all readers but one ended. The node still used 665 MiB for a 20 MB database, and an insert failed with `backlog_full` (P12). Before that fix it used 129 MiB.

**Cause.** The file and its reservation were released only with its last image.

**Fix.** A checkpoint that finds half of the slots free moves the images to the first slots, waits for running reads, and truncates the file. Cost: it copies at most the remaining images, and a reader waits for one group of 64 pages at a time. The space returns only at a checkpoint.

**Test.** `TestCheckpointShrinksTheSharedUndoFile` in `internal/sqlite/pagestore`.
