# n2681. A read transaction is ended although every write fits

**Found by.** An independent tester, in the fix of n2392.

**Symptom.** Two read transactions stayed open while a 120 MB table was updated 2 MB at a time, on a 600 MiB disk. No write was refused, but the second reader got `backlog_full` (L2). Before that fix both finished, with 372 MiB in use.

**Cause.** A checkpoint ends readers once their undo images exceed the space that remains for writes. It cannot know what later writes will need.

**Open.** No fix was tried. Ending readers only after a refusal would refuse the writes of n2392's test again. The fix of n2392 stays, because a read-only token could otherwise block its tenant's writes, while an ended read can be repeated. A run with 140 ended reads and 6 kills found no wrong read, export, fork or restore.

**Test.** `TestSecondReadContinuesWhileEveryWriteFits` in `internal/sqlite/engine`, expected to fail.
