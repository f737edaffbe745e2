# n2392. Readers of different images took their tenant's disk share

**Found by:** an independent tester, as a way around the fix of n2005

**Symptom.** A read-only token opened a transaction before each update of a 20 MB table, and kept all open. On a 1.5 GB disk, 46 of 80 updates failed (L3).

**Cause.** Readers share only equal undo images. The others counted against the tenant's disk share without a bound, and the writers were refused instead of a reader.

**Fix.** Each checkpoint ends SQL readers, oldest first, until their images take no more space than remains for writes. After a refused write or checkpoint they keep only 8 MiB or 1/16 of the database; that refusal starts a checkpoint even without a commit. The oldest reader is exempt, since L2 says that reads continue, and so are exports, restores and snapshots. An ended reader gets `backlog_full` at its next uncached page and loses its stream, so that it cannot continue on another snapshot. None of the 80 updates fails now.

Ending readers inside the writer's reservation was rejected: freeing the shared file needs the checkpoint lock, and a page write cannot wait for that.

Cost: a transaction that needs over half of the remaining space can be refused once. One that can never fit also ends readers. The oldest reader can still hold up to one copy of the database, as an export can.

**Test.** `TestReadersOfDifferentImagesLeaveDiskSpaceForWrites` in `test/lifecycle`, `eviction_test.go` in `internal/sqlite/pagestore`, and `TestEvictedReadTransactionEndsItsSession` in `internal/sqlite/engine`.
