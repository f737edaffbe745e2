# n2251. An import reported an error in a constraint as a lack of memory

**Found by:** an independent tester.

**Symptom:** The import of a file or dump with `CHECK (flags < 0x10000000000000000)` was refused with `slice bounds out of range`, and advised a higher `sql_memory_limit`. It named neither cause nor remedy (O5).

**Cause:** The integrity check compiled its statement without the handling of [n1856](n1856-error-in-stored-definition.md).

**Fix:** The importer's `Prepare` has that handling, for every caller. The input is still refused, with SQLite's message. No cost is known.

**Test:** `TestRefusalNamesACompileErrorInAStoredConstraint` in `internal/sqlite/importer`.
