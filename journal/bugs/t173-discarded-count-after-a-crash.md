# t173. A crash after a restore falsifies later counts

**Found by:** an independent tester.

**Symptom:** The owner was killed directly after the reply of a restore. After the undo, a dry run of the redo claimed to discard 0 commits instead of 10.

**Cause:** Without an idempotency key, the only record of a restore was written after its reply.

**Fix:** The manifest write of the undo generation also stores a pending record. [t174](t174-restore-without-a-record.md) is what remains.

**Test:** `TestRestoreIsNotCountedAsACommitAfterItsOwnerDies` in `test/lifecycle`.
