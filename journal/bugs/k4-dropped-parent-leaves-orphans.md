# k4. A dropped parent left orphans

**Found by:** an independent tester.

**Symptom:** With foreign keys on, `DROP TABLE` of a parent committed, and its children stayed.

**Cause:** The check at commit skipped a key without a parent table, and none ran in autocommit mode.

**Fix:** [Both refuse](../dropped-parents.md). Open for a drop that follows an unused `PRAGMA foreign_keys=OFF` of the same token on another stream.

**Test:** `TestDropOfReferencedRowsIsRefused`. `TestUnusedPragmaOfAnotherSessionAddsNoOrphan` is expected to fail.
