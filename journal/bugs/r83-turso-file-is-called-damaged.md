# r83. A file of Turso was called damaged

**Found by:** an independent tester.

**Symptom:** The refusal advised `.recover` or a change from WAL2.

**Cause:** Its index methods, materialized views, `STRICT` types and MVCC header were unknown.

**Fix:** The refusal names each. The tests imitate such files; Turso did not run.

**Test:** `TestFileOfTursoIsRefusedWithItsFeature`.
