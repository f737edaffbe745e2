# v38. A node that is short of CPU keeps its tenants

**Found by:** the measurements of the project, and reproduced by an independent tester.

**Symptom:** Beside 16 busy loops, a node acknowledged 1 to 31% of the writes of its tenants, while the other nodes had idle cores.

**Cause:** `rebalance.Plan` has no reason for it. Its load counts tenants and log bytes, and the latter fall when a node starves.

**Open:** The nodes must publish how long requests wait, so that none moves tenants to an equally busy one.

**Test:** `TestNodeThatCannotServeItsRequestsMovesTenantsToIdleNodes` gives the planner the waiting requests of such a node. Simulated time has no CPU contention, so a fix that measures another signal must add it to the model.
