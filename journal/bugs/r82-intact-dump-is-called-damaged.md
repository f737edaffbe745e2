# r82. An intact dump was called damaged

**Found by:** an independent tester.

**Symptom:** APSW ends a dump with a transaction that it rolls back, and the import refused that.

**Cause:** Every final `ROLLBACK` counted as the sign of a damaged source.

**Fix:** It is accepted if no row has changed since a `COMMIT`.

**Test:** `TestFinalRollbackIsAcceptedOnlyIfItDiscardsNoRow`.
