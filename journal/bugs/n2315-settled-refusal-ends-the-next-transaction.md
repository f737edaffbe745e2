# n2315. A settled refusal ended the next transaction

**Found by:** an independent tester.

**Symptom:** A refused `COMMIT` was repeated with success, in one body with a `BEGIN` and an invalid query. The new transaction's next statement rolled it back with `STREAM_EXPIRED` (K3).

**Cause:** The fix of [n2051](n2051-failed-rollback-to-clears-a-refused-end.md) kept the refusal after `SQLITE_ERROR` in any statement of the body.

**Fix:** A boundary that has run settles it, as in [n2312](n2312-write-runs-beside-an-end-that-fails.md). No cost.

**Test:** `TestInvalidStatementDoesNotKeepASettledRefusal` in `internal/server/hrana`.
