# n2451. A COMMIT after a refused ROLLBACK TO committed the savepoint's writes

**Found by:** an independent tester.

**Symptom:** A nested Knex transaction threw, and its `ROLLBACK TO` got `rate_limited`. The outer one caught the error and committed, with the nested writes, over HTTP and WebSocket (K2).

**Cause:** A refused `ROLLBACK TO` counted as a `RELEASE`, after which any end runs.

**Fix:** The refusal records whether its first boundary is a `ROLLBACK` or `ROLLBACK TO`. Until such a statement has run, a `COMMIT` rolls the transaction back with `STREAM_EXPIRED`, and a `RELEASE` is refused. Cost: the outer transaction fails too, and a refused `RELEASE` ends a stream over HTTP. An earlier release ignores the mark.

**Test:** `TestCommitDoesNotFollowARefusedRollbackTo` in `internal/server/hrana`.
