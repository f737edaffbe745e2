# n1856. An error in a stored definition ended the transaction

**Found by:** an independent tester.

**Symptom:** An insert into a table whose `CHECK` has a hex literal that is too big failed with `SQLITE_INTERNAL`, and its transaction was rolled back. SQLite fails only the statement (K3).

**Cause:** SQLite reports an offset into the definition, and the binding applies it to the statement, which is shorter. Only the importer handled that panic.

**Fix:** After that panic, the engine and the importer read the code and message from the connection. The first fix compiled a copy with 1 MiB of padding, and so failed for an error later in a definition. Cost: three more of the binding's internal functions are used.

**Test:** `TestCompileErrorInAStoredDefinitionKeepsTheTransaction` and `TestCompileErrorAfterOneMebibyteOfADefinitionKeepsTheTransaction` in `internal/sqlite/engine`.
