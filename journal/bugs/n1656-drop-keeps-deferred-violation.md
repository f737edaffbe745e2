# n1656. A dropped table with a temporary trigger kept its deferred violations

**Found by:** an independent tester.

**Symptom:** After a deferred violation and the drop of its table, `COMMIT` failed if that table had a temporary trigger. SQLite commits (K3).

**Cause:** The fix of [e622](e622-drop-kept-deferred-violations.md) took every drop that writes the temporary database for that of a parent.

**Fix:** Such a drop suspends foreign keys only if a temporary table refers to its name. Cost: one query of the temporary schema.

**Test:** `TestDropThatWritesTheTemporaryDatabaseClearsDeferredViolations` in `internal/sqlite/engine`.
