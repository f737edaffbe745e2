# n1661. A failed ALTER TABLE left its column to other streams

**Found by:** an independent tester.

**Symptom:** Inside a transaction, `ALTER TABLE ... ADD` failed its `CHECK`, and the transaction committed. Valid inserts of other streams then kept failing, and descriptions listed the column (K3, K4).

**Cause:** SQLite keeps the changed schema in memory when it undoes only a statement, and the connection returned to the pool.

**Fix:** After a schema statement has failed inside a write transaction, the engine makes SQLite validate its schema. No cost.

**Test:** `TestFailedAlterTableLeavesNoColumnInThePooledConnection` in `internal/sqlite/engine`.
