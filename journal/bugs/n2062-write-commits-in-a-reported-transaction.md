# n2062. A write committed alone although get_autocommit had reported a transaction

**Found by:** an independent tester.

**Symptom:** A `ROLLBACK` got `rate_limited`, and `get_autocommit` then answered false. On that answer `@tursodatabase/serverless` omits the `BEGIN` of a batch. The next insert committed without a `COMMIT` (K8).

**Cause:** The transaction was rolled back only by the next statement, after the client had been told that it was open.

**Fix:** After a refused `ROLLBACK`, `get_autocommit` rolls back first, unless its request describes another `ROLLBACK`. If one response has both the failure and that answer, the refusal counts as that of a `COMMIT`; this case has no test. Cost: a `ROLLBACK` that is repeated after the question finds no transaction.

**Test:** `TestAutocommitIsReportedAfterARefusedRollback` in `internal/server/hrana`.
