# t173. A crash after a restore falsifies later counts

**Found by:** an independent tester.

**Symptom:** The owner was killed directly after the reply of a restore. After the undo, a dry run of the redo claimed to discard 0 commits instead of 10.

**Cause:** Without an idempotency key, the only record of a restore was written after its reply.

**Fix:** The restore's own transaction has the record, as in [t174](t174-restore-without-a-record.md).

**Test:** `TestRestoreIsNotCountedAsACommitAfterItsOwnerDies` in `test/lifecycle`.
