# n2392. Readers of different images take their tenant's disk share

**Found by:** an independent tester, as a way around the fix of n2005

**Symptom.** A read-only token opened a transaction before each update of a 20 MB table, and kept all open. On a 1.5 GB disk, 15 of 48 updates failed, the last with `backlog_full` (L3).

**Cause.** Readers share only equal undo images. The others count against the tenant's disk share without a bound, and the writers are refused instead of a reader.

**Fix.** Open, and not attempted. It needs a rule that ends SQL readers, but no export or restore, before the writer's own reservation is refused. L2 says that reads continue at a disk limit.

**Test.** `TestReadersOfDifferentImagesLeaveDiskSpaceForWrites` in `test/lifecycle`, expected to fail.
