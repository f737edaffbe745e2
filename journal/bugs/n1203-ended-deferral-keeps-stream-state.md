# n1203. A stream that had once deferred foreign keys did not survive a move

**Found by:** an independent tester.

**Symptom:** After `BEGIN`, `PRAGMA defer_foreign_keys=ON` and `COMMIT`, a move made every statement of the stream fail with `STREAM_EXPIRED` (K7).

**Cause:** The pragma tied the connection to its stream permanently, although SQLite turns it off when the transaction ends.

**Fix:** It counts as state only while it is on. The connection is then closed. Cost: each transaction that sets the pragma uses up one connection, where each stream did.

**Test:** `TestDeferredForeignKeysAreStateOnlyWhileOn` in `internal/sqlite/engine`.
