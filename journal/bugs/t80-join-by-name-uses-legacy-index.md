# t80. A join by column name used an index of another processor

**Found by:** an independent tester.

**Symptom:** On an unmigrated state without fused multiply-add, `JOIN ... USING (y)` and `NATURAL JOIN` on an indexed virtual column `y AS (exp(x))` found 2,690 of 3,000 rows: live, at a past point, in a fork and with `sql --store`.

**Cause:** The [check of such indexes](../math-functions.md#a-state-before-its-migration) ran only if the authorizer had reported the table. SQLite does not report the columns of such a join.

**Fix:** In such a state, a statement that the authorizer has not flagged is compiled once more, under `EXPLAIN`, and flagged if it opens a b-tree of the table. A search of the text for the two keywords would have missed views and triggers.

**Test:** `TestUnmigratedIndexOfAnotherProcessorFindsItsRows`, `TestWriteToAnotherTableReadsNoIndexOfAnotherProcessor`.
