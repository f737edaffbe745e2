# n2623. A dump was imported although a trigger compares stored rowids by range or outside WHERE

**Found by:** an independent tester, who ran 68 triggers through the check before and after the fix of [n2541](n2541-trigger-tests-a-stored-rowid.md).

**Symptom:** A dump with `rowid <= new.item` or `BETWEEN` in a trigger was imported, and the trigger then wrote other rows (O6). So it was with `items.rowid = new.item` in `HAVING` or a result column, which was refused before that fix. A harmless `rowid = CASE WHEN new.flag THEN new.rowid END` was refused.

**Cause:** The check knew only tests of equality in `WHERE` and `ON`, and ended an operand at `WHEN`.

**Fix:** It reads every comparison outside `SET`, and a whole `CASE`. Cost: more dumps need `--allow new_rowids`, such as one that compares a rowid with a configured number of rows. None of the 60 harmless triggers is newly refused. [n2624](n2624-trigger-hides-a-stored-rowid.md) is a further case.

**Test:** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery` in `internal/sqlite/importer`.
