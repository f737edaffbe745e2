# n2624. A dump was imported although a trigger compares stored rowids within an expression

**Found by:** an independent tester, with [n2623](n2623-trigger-compares-a-stored-rowid.md).

**Symptom:** A dump with `CAST(rowid AS TEXT) = new.item` in a trigger is imported, and the trigger then updates another row (O6). So it is if the other operand also reads a rowid, as in `rowid IN (new.rowid, new.parent)`.

**Cause:** The check reads tokens. It needed the rowid beside the operator, and trusted any operand that reads a rowid.

**Fix:** It finds the comparison of the whole expression around the rowid, and judges each element of a list and each argument by itself. An operand that computes from a rowid stays trusted, as in `rowid <= new.rowid - (SELECT row_limit FROM settings)`: that column is an offset. Cost: of the tester's 60 harmless triggers, one now needs `--allow new_rowids`: `(rowid, name) = (new.rowid, new.name)`.

**Test:** `TestDumpIsRefusedIfATriggerComparesStoredRowIDsInAnExpression` in `internal/sqlite/importer`.
