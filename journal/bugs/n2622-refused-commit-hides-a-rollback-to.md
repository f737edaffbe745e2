# n2622. A refused COMMIT hid a refused ROLLBACK TO

**Found by:** an independent tester, as a way around the fix of [n2523](n2523-second-refusal-hides-a-rollback-to.md).

**Symptom:** Over HTTP, a `ROLLBACK TO` in stored SQL got `rate_limited`, and so did the `COMMIT`. The client repeated that, and it committed the abandoned writes (K2). Without the second refusal, the `COMMIT` failed.

**Cause:** The refused `COMMIT` replaced the refusal of unknown effect, and a refused `COMMIT` may be repeated.

**Fix:** That pair gets the mark of n2523 too. Cost: the transaction cannot commit, even if the unknown request was no `ROLLBACK TO`.

**Test:** `TestRepeatedCommitDoesNotFollowARefusalOfStoredSQL` in `internal/server/hrana`.
