# e307. A stream stays expired after a rollback by error and a move

**Found by:** an independent tester.

**Symptom:** After a failed `INSERT OR ROLLBACK` and a move, no `ROLLBACK` made the stream work again.

**Cause:** A session that only refused writes was labelled as holding connection state, so its fallback was dropped. By reading, a `ROLLBACK` in a batch or sequence never recovered a stream either.

**Fix:** Such a session counts as in a transaction. `hrana/boundaries.go` finds the end of a transaction in every kind of request.

**Test:** `TestStreamRecoversFromARollbackByErrorAndAMove` and `TestLostStreamRecoversWithItsLatestSettings` in `internal/server/hrana`.
