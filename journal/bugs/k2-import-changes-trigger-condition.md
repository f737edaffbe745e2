# k2. An import changed what a trigger does

**Found by:** an independent tester.

**Symptom:** A dump renumbered rowids that a trigger compares in `WHEN` or `RAISE`, and was accepted without a note.

**Cause:** A parser told harmful uses of a rowid from harmless ones.

**Fix:** A dump is refused if a view or trigger names both a rowid and a renumbered table, or an FTS5 index that may hold its rowids, or calls `last_insert_rowid`. The first rule ignored which table was named, so a table of migration versions made the usual FTS5 triggers on an `INTEGER PRIMARY KEY` fail. Every case that the parser refused is still refused. With r78 to r85, the commit removed 556 lines and added 124, without tests.

**Test:** `TestRenumberingDumpIsRefusedIfAViewOrTriggerNamesARowID`, `TestRowIDOfATableThatKeepsItsRowIDsIsAccepted`.
