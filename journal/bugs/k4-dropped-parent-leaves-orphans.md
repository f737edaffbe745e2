# k4. A dropped parent left orphans

**Found by:** an independent tester.

**Symptom:** With foreign keys on, `DROP TABLE` of a parent committed, and its children stayed.

**Cause:** The check at commit skipped a key without a parent table, and none ran in autocommit mode.

**Fix:** [Both refuse](../dropped-parents.md). After an unused `PRAGMA foreign_keys=OFF` on another stream, the drop moves the children to the replacement table, or is refused.

**Test:** `TestDropOfReferencedRowsIsRefused`, `TestUnusedPragmaOfAnotherSessionAddsNoOrphan`, `TestNoCommitOfARebuildOnSeparateStreamsHasAnOrphan`.
