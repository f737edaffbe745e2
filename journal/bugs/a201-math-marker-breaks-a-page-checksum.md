# a201. The math marker breaks the checksum of page 1

**Found by.** An independent tester.

**Symptom.** In a tenant with SQLite's page checksums, an index on a math function made every statement of a new connection fail with `SQLITE_IOERR`.

**Cause.** A commit and an import wrote the marker into the header after the checksum had been computed.

**Fix.** Both use `setCacheSizeField`, which computes the checksum again. It does not repair a tenant that already has a wrong one: restore that to a point before the index.

**Tests.** `TestMathMarkerOfACommitKeepsThePageChecksum`, `TestMathMarkerOfAnImportKeepsThePageChecksum`.
