# n2523. A second refusal hid a refused ROLLBACK TO

**Found by:** an independent tester.

**Symptom:** Over HTTP, Drizzle ran a loop of nested transactions. One threw, and both its `ROLLBACK TO` and the next `SAVEPOINT` got `rate_limited`. The outer one committed the nested writes (K2).

**Cause:** The driver had stored both texts, so the refusing node knew neither. Two refusals of unknown effect counted as a `RELEASE` without the mark of [n2451](n2451-commit-follows-a-refused-rollback-to.md), so `COMMIT` ran.

**Fix:** They get that mark. Cost: such a transaction cannot commit, even if neither request was a `ROLLBACK TO`.

**Test:** `TestCommitDoesNotFollowTwoRefusalsOfStoredSQL` in `internal/server/hrana`.
