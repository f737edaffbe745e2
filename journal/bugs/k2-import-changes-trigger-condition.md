# k2. An import changed what a trigger does

**Found by:** an independent tester.

**Symptom:** A dump renumbered rowids that a trigger compares in `WHEN` or `RAISE`, and was accepted without a note.

**Cause:** A parser told harmful uses of a rowid from harmless ones.

**Fix:** Any view or trigger that names a rowid refuses a renumbering dump. Harmless ones, such as the triggers of an FTS5 index, now need `--allow new_rowids` too. With r78 to r85, the commit removed 556 lines and added 124, without tests.

**Test:** `TestRenumberingDumpIsRefusedIfAViewOrTriggerNamesARowID`.
