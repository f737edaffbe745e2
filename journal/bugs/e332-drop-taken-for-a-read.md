# e332. `DROP TRIGGER IF EXISTS` was taken for a read

**Found by.** An independent tester.

**Symptom.** It failed with `SQLITE_BUSY_SNAPSHOT` behind a writer, and dropped a temporary trigger in a read-only transaction.

**Cause.** The statement was classified once, when it had nothing to do. SQLite later compiled it again as a write.

**Fix.** Every schema statement counts as a write, and none is cached. The cost: one without effect also queues for the lock, and a read-only session refuses it.

**Test.** `TestDropThatWasANoOperationIsStillAWrite`.
