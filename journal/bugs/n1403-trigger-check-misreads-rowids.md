# n1403. The check of a dump's triggers misread two uses of a rowid

**Found by:** an independent tester, in the fix of [n901](n901-trigger-rowids-not-recognised.md).

**Symptom.** A dump with the trigger `UPDATE t SET is_latest = (rowid = new.rowid)` was refused, although that stores no rowid (O5). One with `INSERT INTO log SELECT count, rowid FROM t` was imported (O6).

**Cause.** Every rowid in a `SET` clause counted as stored, and a column named `count` was taken for the function.

**Fix.** A comparison of a table's rowid with that of the trigger's row is accepted in a write to that table, and `count` needs its parenthesis. No cost.

**Test.** `TestDumpIsRefusedExactlyIfATriggerStoresItsNewRowIDs`.
