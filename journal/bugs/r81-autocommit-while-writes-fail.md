# r81. get_autocommit was true while writes failed

**Found by:** a script of the design review.

**Symptom:** After `RAISE(ROLLBACK)`, a client that sends `ROLLBACK` only inside a transaction sent none. Its valid writes then failed with the trigger's `SQLITE_CONSTRAINT`.

**Cause:** The session refused writes until an end, but reported SQLite's own state.

**Fix:** [The one rule](../one-rule-for-transactions.md): an aborted transaction counts as open, and its `ROLLBACK` succeeds.

**Test:** `TestErrorThatRollsBackAbortsItsTransaction` in `internal/server/hrana`.
