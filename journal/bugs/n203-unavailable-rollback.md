# n203. A stream stays expired after its ROLLBACK got `unavailable`

**Found by:** an independent tester.

**Symptom:** The owner restarted while a WebSocket stream had a transaction. The `ROLLBACK` found no owner, and every later request got `STREAM_EXPIRED`.

**Cause:** The stream fell back to its portable state only if the transaction's end itself was reported as lost.

**Fix:** That of [e301](e301-refused-transaction-end.md): the node repeats the `ROLLBACK` before the next statement, which finds the session lost and falls back.

**Test:** `TestStreamRecoversAfterARefusedRollbackAndARestart` in `internal/server/hrana`.
