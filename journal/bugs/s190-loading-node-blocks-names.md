# s190. A node that loads a tenant blocks other names after a loss in the store

**Found by:** a developer, in one failure of `TestNodeThatHasFailedOverBlocksNoNameAfterALossInTheStore`.

**Symptom:** After the store had lost node records, a creation failed with `unavailable`: a healthy node "does not answer".

**Cause:** A creation then needs [every node's denial](n1004-silent-owner-loses-name.md), and asked once. A node denied no name while it loaded any tenant, after a claim or a restart.

**Fix:** A loading tenant blocks only the name in its manifest. While a node that has not denied the name answers probes, all nodes are asked again, for 3 s. The cost: a refusal takes up to 3 s longer if a reachable node stays undecided, and one probe longer if the node is down.

**Test:** `TestNodeThatLoadsAClaimedTenantBlocksNoOtherNameAfterALossInTheStore` and `TestCreationWaitsForARestartedNodeAfterALossInTheStore` in `test/lifecycle`.
