# n1856. An error in a stored definition ended the transaction

**Found by:** an independent tester.

**Symptom:** An insert into a table whose `CHECK` has a hex literal that is too big failed with `SQLITE_INTERNAL`, and its transaction was rolled back. SQLite fails only the statement (K3).

**Cause:** SQLite reports an offset into the definition, and the binding applies it to the statement, which is shorter. Only the importer handled that panic.

**Fix:** The engine shares the importer's handling, which compiles a padded copy to get the error. Cost: 1 MiB of heap for such a statement. An error more than 1 MiB into a definition still fails as before.

**Test:** `TestCompileErrorInAStoredDefinitionKeepsTheTransaction` in `internal/sqlite/engine`. `TestCompileErrorAfterOneMebibyteOfADefinitionKeepsTheTransaction` shows the case that is still open.
