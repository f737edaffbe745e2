# r80. PRAGMA journal_mode had the wrong column name

**Found by:** an independent tester.

**Symptom:** The column was named `wal`.

**Cause:** SQLite names the answer of a VFS pragma by its value.

**Fix:** The engine renames it.

**Test:** `TestJournalModeHasItsColumnName`.
