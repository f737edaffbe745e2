# n2314. ROLLBACK TO hid the rollback of its transaction

**Found by:** an independent tester.

**Symptom:** Over HTTP, a `COMMIT` got `rate_limited`, and the client sent `ROLLBACK TO` for an existing savepoint. The node rolled the whole transaction back, but answered `no such savepoint`. The next insert committed without a `COMMIT` (K8).

**Cause:** A refused body may run one `ROLLBACK`, which included `ROLLBACK TO`, so SQLite's error replaced `STREAM_EXPIRED`.

**Fix:** Without a transaction, `ROLLBACK TO` gets the refusal. No cost.

**Test:** `TestRollbackToReportsTheRollbackOfARefusedCommit` in `internal/server/hrana`.
