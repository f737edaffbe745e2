# n2053. A refused script with a savepoint could not be repeated

**Found by:** an independent tester.

**Symptom:** Inside a transaction, `SAVEPOINT s; INSERT ...; RELEASE s` got `rate_limited`. Every repetition failed with `unavailable`. With a final `COMMIT`, the repetition rolled the transaction back and gave `STREAM_EXPIRED` (C1).

**Cause:** A refused request was recorded by its last boundary, but the next one was judged by its first.

**Fix:** The record of a request that did not run has a digest of its statements and arguments, and the same request runs. A request that ran in part gets none, because its savepoint may have begun the transaction. Cost: one hash of each request after a refusal, and of a WebSocket cursor that only reads.

**Test:** `TestRefusedScriptWithASavepointCanBeRepeated` in `internal/server/hrana`.
