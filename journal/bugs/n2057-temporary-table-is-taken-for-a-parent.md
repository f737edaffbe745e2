# n2057. A dropped temporary table was taken for a parent in main

**Found by:** an independent tester.

**Symptom:** A transaction violated a temporary table's deferred key and dropped that table. Its `COMMIT` failed if a parent table in `main` had the same name and another temporary table had a foreign key. SQLite commits (K3).

**Cause:** `recordDrop` looked for children by the table's name alone, so the drop ran without enforcement and kept the violation.

**Fix:** A drop that writes only the temporary database has no children in `main`. No cost.

**Test:** `TestDroppedTemporaryTableIsNotTakenForAParentInMain` in `internal/sqlite/engine`.
