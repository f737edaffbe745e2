# t170. The commit log misses the rows of a dropped table

**Found by:** an independent tester.

**Symptom:** `min_rows` did not find the drop of a table with 2 million rows. A `DELETE` whose trigger has an empty name was listed under the trigger's table, with the count of its own.

**Cause:** `DROP TABLE` calls no hook. The authorizer gives the same argument for no trigger and for an empty name.

**Fix:** A `count(*)` precedes the drop. Any second `DELETE` of a compilation turns the hook on.

**Test:** `TestLastCommitHasItsRowCounts` and `TestSummariesEqualAnSQLCount` in `internal/sqlite/engine`.
