# n2005. A read-only token took its tenant's disk share

**Found by:** an independent tester

**Symptom.** A read-only token held 100 read transactions, each at another txid, of a 20 MB database on a 1.5 GB disk. The node used 761 MiB, and 17 of 20 updates of the table failed with `backlog_full` or `SQLITE_FULL`. L3 says that read-only tokens cannot starve writes.

**Cause.** Each txid that is being read gets its own copy of the pages that a checkpoint overwrites, from the tenant's disk share. If that is refused the checkpoint fails, and the writers are refused instead of the reader.

**Fix.** Beyond two txids, readers keep their undo images in one shared temporary file. A checkpoint saves the newest state first, and an older state refers to each image that did not change between the two. An image is thus stored at most three times, however many readers there are. Ending the oldest reader was rejected, because that may be an export or a restore. Stored formats are unchanged.

Cost: the shared file's index takes 32 bytes of memory for each image, outside the memory shares. That is why the first two txids keep their own files. Free slots are reused, and n2394 makes the file shrink.

**Test.** `TestReadTransactionsLeaveDiskSpaceForWrites` in `test/lifecycle`, and `shared_undo_test.go` in `internal/sqlite/pagestore`.
