# e321. A query used a view's old definition

**Found by.** An independent tester.

**Symptom.** A view that reads no table gave its old rows after it was redefined or dropped.

**Cause.** SQLite compares the schema cookie only in a statement that opens a b-tree.

**Fix.** Whenever a connection's txid changes, `pinSnapshot` (`sqlite/engine/freshness.go`) compares the header fields that SQLite caches. On a difference it resets the schema and empties the statement cache. A query of such a view also starts its transaction's snapshot. The cost is one more read of page 1 after another connection's commit.

Two related reports were compared with stock SQLite 3.54, and are not bugs. "table json_each may not be dropped" is its answer too, when no user table has that name. `changes()` differed only where stock SQLite reports a virtual table's internal writes, after `CREATE VIRTUAL TABLE` or a `COMMIT`.

**Test.** `TestPooledConnectionAnswersAsANewOne`, `TestViewWithoutATableStartsTheTransactionSnapshot`.
