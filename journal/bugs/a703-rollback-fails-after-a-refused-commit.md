# a703. ROLLBACK fails after a COMMIT that has rolled back

**Found by.** An independent tester.

**Symptom.** After a `COMMIT` that failed for a dropped parent or a timeout, `ROLLBACK` failed with "no transaction is active", which hid the first error.

**Cause.** Such a `COMMIT` ends its transaction, and the session kept no record of that.

**Fix.** A `ROLLBACK` that directly follows succeeds without effect. Any other statement runs in autocommit mode. The flag is part of the portable state, so the stream holds no session and cannot expire.

**Cost.** One byte in the next baton. Earlier releases ignore it, and fail the `ROLLBACK`.

**Still open.** A drop that `ROLLBACK TO` has undone still makes a failed `COMMIT` roll back. A fix must track drops for each savepoint.

**Test.** `TestOnlyTheRollbackDirectlyAfterAFailedCommitSucceeds`, `TestRollbackSucceedsAfterTheCommitOfAnAbortedTransaction`; for the open part, `TestDeferredViolationAfterAnUndoneParentDropKeepsTheTransaction`.
