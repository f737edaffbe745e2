# r91. A pragma inside a migration deleted child rows

**Found by:** an independent tester.

**Symptom:** Drizzle ends a rebuild with `PRAGMA foreign_keys=ON` inside its transaction. A later migration's `REPLACE` then cascaded.

**Cause:** The engine obeyed the pragma at once, where SQLite ignores it.

**Fix:** `ON` [waits for the end of the transaction](../dropped-parents.md).

**Test:** `TestMigrationsKeepChildRows`, `TestForeignKeysTurnOffAtOnceAndOnAfterTheTransaction`.
