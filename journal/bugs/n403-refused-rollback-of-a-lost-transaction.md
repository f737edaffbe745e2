# n403. A stream that had reported its lost transaction never recovered

**Found by:** an independent tester, with the Go driver during restarts.

**Symptom:** An `INSERT` on a WebSocket reported that its transaction was lost, and the `ROLLBACK` then found no owner. All 52 later operations of that connection pool failed with `STREAM_EXPIRED`.

**Cause:** The fix of [n203](n203-unavailable-rollback.md) remembered a refused end only while the baton showed an open transaction, not a failed one.

**Fix:** `isInTransaction` in `hrana/socket_transaction.go` includes a failed stream that has a state to fall back to.

**Test:** `TestStreamRecoversAfterARefusedRollbackOfATransactionThatItReportedLost` in `internal/server/hrana`.
