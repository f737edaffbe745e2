# n2059. A rebuild without orphans failed to commit

**Found by:** an independent tester.

**Symptom:** A transaction violated a deferred key, dropped and recreated the parent, and refilled it with every row, including the missing one. Its `COMMIT` failed with `SQLITE_CONSTRAINT` if an earlier parent row had two children. SQLite commits (K3, K11).

**Cause:** The refill took SQLite's count of violations below zero. The fix of [e323](e323-rebuild-commits-orphans.md) cleared it only if `SQLITE_DBSTATUS_DEFERRED_FKS` was set, which needs a positive count.

**Fix:** The count is cleared whatever that status is. Cost: each commit of a rebuild runs one query and two pragmas more. As before, the count stays while a temporary table has a foreign key.

**Test:** `TestRebuildCommitsWithANegativeCountOfViolations` in `internal/sqlite/engine`.
