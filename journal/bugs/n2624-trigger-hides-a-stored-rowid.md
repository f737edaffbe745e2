# n2624. A dump is imported although a trigger compares stored rowids within an expression

**Found by:** an independent tester, with [n2623](n2623-trigger-compares-a-stored-rowid.md).

**Symptom:** A dump with `CAST(rowid AS TEXT) = new.item` in a trigger is imported, and the trigger then updates another row (O6). So it is if the other operand also reads a rowid, as in `rowid IN (new.rowid, new.parent)`.

**Cause:** The check reads tokens. It needs the rowid beside the operator, and trusts an operand that reads a rowid.

**Fix:** Open; none was tried. Tokens do not show whether a column holds a rowid or an offset, as in the harmless `rowid <= new.rowid - (SELECT row_limit FROM settings)`. Refusing every such comparison would refuse those dumps too.

**Test:** `TestDumpIsRefusedIfATriggerComparesStoredRowIDsInAnExpression` in `internal/sqlite/importer` is expected to fail.
