# s2. A fork is refused although a node has space for it

**Found by:** a benchmark.

**Symptom:** A large fork got `backlog_full` from the node that placement chose, while other nodes had space.

**Cause:** Placement does not know the size of the tenant, and that refusal was final.

**Fix:** The fork tries the next node. Cost: a fork that fits nowhere is refused later.

**Test:** `TestForkGoesToTheOnlyNodeThatHasSpaceForIt` in `test/lifecycle`.
