# n2521. A SAVEPOINT hid the rollback of its transaction

**Found by:** an independent tester, with Knex and Drizzle.

**Symptom:** A write in a nested transaction timed out or met `OR ROLLBACK`, which rolled the whole transaction back. The outer one caught the error and began another nested one, which failed too. Its `COMMIT` then succeeded, although its acknowledged inserts were gone (P6, K2, K9).

**Cause:** The second `SAVEPOINT` began a new, empty transaction, as in SQLite, and the `COMMIT` ended that.

**Fix:** After a rollback by error, `SAVEPOINT` fails like a write, so the `COMMIT` finds no transaction and fails. Cost: reads within a savepoint also need the failed transaction to be ended first.

**Test:** `TestSavepointDoesNotHideTheRollbackOfItsTransaction` in `internal/sqlite/engine`.
