# r85. A Python dump with FTS5 was refused without a remedy

**Found by:** an independent tester.

**Symptom:** The import said only `no such table`.

**Cause:** `iterdump()` inserts rows into a virtual table that it has only written to `sqlite_schema`.

**Fix:** The refusal names that and the remedy. Skipping those rows would lose them if the shadow tables were absent.

**Test:** `TestRowsOfAnUnloadedVirtualTableAreRefusedWithARemedy`.
