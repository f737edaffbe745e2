# n2311. An atomic batch committed in part after a refused ROLLBACK

**Found by:** an independent tester.

**Symptom:** `exec("ROLLBACK")` of `@tursodatabase/serverless` got `rate_limited`. The connection's next atomic batch failed at its second statement, and its first was committed (K8).

**Cause:** The refusal also failed the `get_autocommit` in that body, so the driver still reported a transaction and omitted the batch's `BEGIN`. The fix of [n2062](n2062-write-commits-in-a-reported-transaction.md) covered only a separate `get_autocommit`.

**Fix:** A refusal that marks its baton with a `ROLLBACK` answers `get_autocommit` with true. Counting that refusal as a `COMMIT` was tried first, but failed the next write, which five tests expect to run. Cost: a client that relies on the answer does not repeat its `ROLLBACK`, so the write lock is held until its next statement or `transaction_timeout`.

**Test:** `TestRefusalOfARollbackReportsAutocommit` in `internal/server/hrana`.
