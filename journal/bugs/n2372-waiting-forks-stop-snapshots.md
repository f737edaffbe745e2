# n2372. Forks that waited for space stopped their node's snapshots

**Found by.** An independent tester, in the wait that the fix of n2155 added.

**Symptom.** A source lost a chunk, and four of its shared forks did not fit their node's disk. A small tenant there then got no repair snapshot, and stayed unprotected (B11, P12).

**Cause.** Each fork's snapshot job held a worker while it waited for hydration.

**Fix.** The wait ends when hydration is refused its space, and the job is retried. Such failures never make its view count as lost. A `snapshot` or `verify` that needs the hydration now gives `backlog_full`, also if the lack is brief.

**Test.** `TestSnapshotWithoutDiskSpaceFailsAndIsRetried` in `test/lifecycle`, which checks the end of that wait for one fork.
