# e133. A drain fails at each attempt because of one faulty node

**Found by:** an independent tester.

**Symptom:** The drain chose a target without the store, and ended on its error.

**Cause:** It tried one target for each tenant. Also, a node without the store cannot take the drained node out of its log's members.

**Fix:** [Placement](e132-placement-chooses-a-faulty-node.md) avoids the node, and a drain tries three targets. If an owner that lacks the store still lists the drained node after four suspect timeouts, and three nodes have the store, the drain seals that log. The cost: that owner's tenants fail over.

**Test:** `TestDrainAvoidsAFaultyNode`, `TestDrainOfTheLogReplicaOfAFaultyNodeSucceeds` and `TestDrainAvoidsATargetThatHasJustBegunToDrain` in `test/lifecycle`.
