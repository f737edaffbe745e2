# n2451. A COMMIT after a refused ROLLBACK TO committed the savepoint's writes

**Found by:** an independent tester.

**Symptom:** A nested Knex transaction threw, and its `ROLLBACK TO` got `rate_limited`. The outer one caught the error and committed, with the nested writes, over HTTP and WebSocket (K2).

**Cause:** A refused `ROLLBACK TO` counted as a `RELEASE`, after which any end runs.

**Fix:** open.
