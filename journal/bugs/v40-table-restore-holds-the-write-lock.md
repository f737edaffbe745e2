# v40. A large table restore holds the write lock

**Status:** open.

**Symptom:** While a table of 2 GB is restored, writers wait for over 30 s and get `SQLITE_BUSY`.

**Cause:** The table's pages are written and committed in one transaction.

**Considered, not built:** Linking the staged pages into the database would save SQLite's copy, but the commit still has every page, and no later commit can pass it. Filling a hidden table in many transactions and renaming it bounds the pause, but a restore is promised to be one transaction, and a crash would leave the part behind.

**Test:** `TestWriteLockOfARestoreDoesNotGrowWithItsTable`, which is expected to fail.
