# n2051. A failed ROLLBACK TO let writes join an abandoned transaction

**Found by:** an independent tester.

**Symptom:** A `ROLLBACK` met a restart of its node, or the outermost `RELEASE` got `rate_limited`. The stream's next `SAVEPOINT` was refused, and the client's error handler sent `ROLLBACK TO`, which failed with `no such savepoint`. The next insert was acknowledged and never committed (P6).

**Cause:** Any request with a possible end cleared the stream's record of the refusal, even if that end failed.

**Fix:** A request that meets `SQLITE_ERROR` keeps the record. The owner tells a WebSocket's node in a header, which an earlier release neither sends nor reads, so a socket has the fix once both are upgraded. Cost: after such an error the client must still end the transaction or a savepoint.

**Test:** `TestInvalidEndDoesNotClearARefusedRelease` in `internal/server/hrana`, and `TestFailedRollbackToOverHTTPDoesNotClearARefusedEnd` in `internal/server/api`.
