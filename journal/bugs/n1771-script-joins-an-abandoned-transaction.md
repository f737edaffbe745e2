# n1771. A script of the Go driver joined an abandoned transaction

**Found by:** an independent tester, with the Go driver.

**Symptom:** A `ROLLBACK` met a restart of its node. The next `Exec` on that connection had two inserts, which were acknowledged and never committed (P6).

**Cause:** The driver appends a conditional `ROLLBACK` to every script. The fix of [n206](n206-refused-http-rollback.md) took it as proof that the client knew of the open transaction.

**Fix:** An unread request has a mark of its own, after which a conditional `ROLLBACK` is no such proof. Cost: such a script is refused, as a single statement already was.

**Test:** `TestScriptWithAConditionalRollbackDoesNotJoinAnAbandonedTransaction` in `internal/server/sqlapi`.
