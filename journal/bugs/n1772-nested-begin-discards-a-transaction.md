# n1772. A nested BEGIN discarded a healthy transaction

**Found by:** an independent tester.

**Symptom:** The node that had relayed a transaction's last response stopped, and no request failed. A nested `BEGIN` through another node then succeeded, although SQLite refuses it, and the `COMMIT` kept only the later writes (P6, K3).

**Cause:** The second fix of [n206](n206-refused-http-rollback.md) rolled back before a `BEGIN` even if an end only might have been lost.

**Fix:** That `BEGIN` fails with `unavailable` and has no effect. Cost: after an end that was really lost, a client must send `ROLLBACK` before its next `BEGIN`, as before that fix.

**Test:** `TestNestedBeginKeepsATransactionWhoseEntryNodeHasStopped` in `internal/server/api`.
