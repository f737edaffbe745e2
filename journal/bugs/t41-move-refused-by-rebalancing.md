# t41. A rebalancing move refuses a requested move or deletion

**Found by:** a test that creates and moves tenants, in about 1 of 2,000 calls; an independent tester reproduced it.

**Symptom:** A move or deletion gave `conflict`, although no other client had touched the tenant.

**Cause:** A tenant runs one task at a time, and rebalancing prefers the smallest tenants, which are the new ones. Skipping those with a pending name left the race open from the end of the creation on.

**Fix:** A requested move or deletion waits up to 30 s for a rebalancing move, and then goes to the new owner. Rebalancing skips a tenant that has such a call.

**Test:** `TestMoveWaitsForARebalancingMove` and `TestDeletionWaitsForARebalancingMove` in `test/lifecycle`.
