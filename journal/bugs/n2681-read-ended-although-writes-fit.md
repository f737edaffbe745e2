# n2681. A read transaction is ended although every write fits

**Found by.** An independent tester, in the fix of n2392.

**Symptom.** Two read transactions stayed open while a 120 MB table was updated 2 MB at a time, on a 600 MiB disk. No write was refused, but the second reader got `backlog_full` (L2). Before that fix both finished, with 372 MiB in use.

**Cause.** A checkpoint ends readers once their undo images exceed the space that remains for writes. It cannot know what later writes will need.

**Fix.** No checkpoint ends a reader in advance. A writer whose reservation is refused, for pages or for a temporary file, takes the checkpoint lock, ends the readers beyond their allowance, and reserves again; a checkpoint that is refused undo space does the same. So the write that n2392 protects is not refused either. The fix of n2392 had rejected this because a page write cannot wait for that lock. It now waits at most 5 s, and only if a reader could be ended and the write would otherwise fail.

**Test.** `TestSecondReadContinuesWhileEveryWriteFits` in `internal/sqlite/engine`. `TestViewsAreEvictedOnlyOnceSpaceIsRefused` expected one refused write, and now expects none.
