# n2062. A write committed alone although get_autocommit had reported a transaction

**Found by:** an independent tester.

**Symptom:** A `ROLLBACK` got `rate_limited`, and `get_autocommit` then answered false. On that answer `@tursodatabase/serverless` omits the `BEGIN` of a batch. The next insert committed without a `COMMIT` (K8).

**Cause:** The transaction was rolled back only by the next statement, after the client had been told that it was open.

**Fix:** open.
