# n405. A dump was refused for a trigger that only looks up its own row

**Found by:** an independent tester, in the fix of [e333](e333-triggers-that-store-rowids.md).

**Symptom:** A trigger updated another table from `SELECT ... FROM own_table WHERE rowid = new.rowid`. Its dump needed `--allow new_rowids`, although no rowid is stored.

**Cause:** Every `new.rowid` in a write to another table counted as stored.

**Fix:** `onlyLooksUpRow` in `importer/rowid_syntax.go` exempts that form if the statement names no other rowid. Other spellings of a lookup are still refused, which loses nothing.

**Test:** `TestDumpIsRefusedExactlyIfATriggerStoresItsNewRowIDs` in `internal/sqlite/importer`.
