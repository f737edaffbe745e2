# n2060. A refused fetch hid the BEGIN of its cursor

**Found by:** an independent tester.

**Symptom:** A WebSocket cursor ran `BEGIN` and a `SELECT`, and its token expired before the fetch, which gave `unauthorized`. A driver reports that as the error of the whole batch. The next insert, with a new token, was acknowledged and never committed (C1, P6).

**Cause:** The fix of [n1652](n1652-cursor-write-reported-as-refused.md) covered only batches that may have committed, not those that begin a transaction.

**Fix:** The failed fetch of a batch with `BEGIN` or `SAVEPOINT` gives `outcome_unknown`, so the client knows that a transaction may be open. Cost: such a fetch no longer has the code of its cause.

**Test:** `TestRefusedFetchOfACursorThatBeganATransactionHasAnUnknownOutcome` in `internal/server/sqlapi`.
