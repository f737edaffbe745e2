# e135. A database with a file that cannot be opened is not rebuilt

**Found by:** an independent tester.

**Symptom:** Every request gave `permission denied`.

**Cause:** Only a failed check marked files as damaged.

**Fix:** After two file errors and 2 s, other than for lack of space or descriptors, the next open rebuilds the database. The old files are retired once the replacement exists, and kept while they cannot be read. If the errors last 15 s, they are a fault for the [fault monitor](e122-hung-disk-keeps-its-tenants.md).

**Test:** `TestDatabaseWithAFileThatCannotBeOpenedIsRebuilt` in `test/lifecycle`.
