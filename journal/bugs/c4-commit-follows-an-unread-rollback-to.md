# c4. COMMIT ran after a ROLLBACK TO that no node had read

**Found by:** a minimal client, as a lead on [n2451](n2451-commit-follows-a-refused-rollback-to.md).

**Symptom:** A `ROLLBACK TO` was truncated or refused unread, and the next `COMMIT` committed the writes that it was to discard. So it did after a refused `RELEASE` that shared its request or was only described.

**Cause:** After a possibly lost request, any end of the transaction was allowed.

**Fix:** [The one rule](../one-rule-for-transactions.md): the transaction is aborted, and `COMMIT` fails.

**Test:** `TestCommitFailsAfterARollbackToThatNoNodeRead` in `internal/server/sqlapi`, and `TestFirstRequestAfterARefusalCannotCommit` in `internal/server/hrana`.
