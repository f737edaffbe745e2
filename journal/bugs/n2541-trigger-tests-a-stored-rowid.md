# n2541. A dump was imported although a trigger tests rowids against stored ones

**Found by:** an independent tester, as a way around the fix of [n2355](n2355-trigger-selects-by-a-stored-rowid.md).

**Symptom:** A dump with `UPDATE items ... WHERE rowid IN (new.item)` in a trigger was imported, and the trigger then updated another row (O6). So it was with `IS`, parentheses, `CAST` and a subquery.

**Cause:** The check knew only `=` beside a column of the trigger's row.

**Fix:** It reads the whole operand of `=`, `!=`, `IS` or `IN` in a condition, on either side. The operand counts if it has a name and takes its value from no rowid. The cost: more dumps need `--allow new_rowids`. The check still reads tokens: see [n2623](n2623-trigger-compares-a-stored-rowid.md).

**Test:** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery` in `internal/sqlite/importer`.
