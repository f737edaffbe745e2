# e302. A refused INSERT had applied

**Found by.** An independent tester.

**Symptom.** On a sparse fork during a store outage, an INSERT in a transaction got `unavailable`. The client repeated it, and the row committed twice.

**Cause.** SQLite discards the error of a failed read of `sqlite_stat1` while it loads the schema. The engine noticed the failure only after the statement had run, and replaced its result without undoing it.

**Fix.** Every statement ends in `settleStatement` (`sqlite/engine/outcome.go`), which decides its error and its transaction's state together. A failed read of a page, remote or local, fails the opening of a connection, stops a statement before its first step, and prevents a commit. If one happens later, the transaction is rolled back. The connection is not pooled again.

The cost: while a sparse tenant cannot fetch its statistics, every statement fails, where only each connection's first one did.

A `COMMIT` that fails and rolls back was examined too. It does not refuse later writes, because the client has ended its transaction, and a repeated `COMMIT` fails with `SQLITE_ERROR`. A `COMMIT` or `ROLLBACK` with a temporary error now always leaves autocommit mode, so that a driver's next write cannot join the transaction.

**Test.** `TestRefusedInsertHasNoEffectAfterAFailedReadOfStatistics`. `TestRefusedTransactionEndLeavesAutocommitMode` guards the last rule, which the failed opening made necessary.
