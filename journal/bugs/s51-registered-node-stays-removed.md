# s51. A node that registered again stayed removed for distant nodes

**Found by:** an independent tester, as a lead.

**Symptom.** Among 25 nodes, some did not use a removed node after its return.

**Cause.** A removal is announced to every node, but a start probes only 12 neighbours.

**Fix.** A registration that ends a removal is announced too, in the background. Cost: one call to each node.

**Test.** `TestEveryNodeLearnsThatARemovedNodeHasRegisteredAgain`.
