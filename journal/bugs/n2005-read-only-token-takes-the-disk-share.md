# n2005. A read-only token took its tenant's disk share (open)

**Found by:** an independent tester

**Symptom.** A read-only token held 100 read transactions, each at another txid, of a 20 MB database on a 1.5 GB disk. The node used 761 MiB, and 17 of 20 updates of the table failed with `backlog_full` or `SQLITE_FULL`. L3 says that read-only tokens cannot starve writes.

**Cause.** Each txid that is being read gets its own copy of the pages that a checkpoint overwrites, from the tenant's disk share. If that is refused the checkpoint fails, and the writers are refused instead of the reader.

**Fix.** Open, and not attempted. Readers would have to share undo images, or the oldest would have to be ended.

**Test.** `TestReadTransactionsLeaveDiskSpaceForWrites` in `test/lifecycle` is expected to fail.
