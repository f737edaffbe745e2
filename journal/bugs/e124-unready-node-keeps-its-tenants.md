# e124. A node that answers but never serves keeps its tenants after a cluster restart

**Found by:** an independent tester.

**Symptom:** A node whose PUTs failed kept its tenant, although its log was sealed and two nodes were ready.

**Cause:** Supervision along the ring stopped at any node that answered.

**Fix:** Supervision goes on to the first node that serves. It abandons the epoch of an answering node once that has been sealed for three restart timeouts, during which the supervisor was healthy. A node that is not ready itself abandons nothing by supervision or after a store error. Nodes that start in an outage cannot probe each other, and used to fail each other over when it ended.

**Test:** `TestNodeThatNeverServesAfterAClusterRestartLosesItsTenants` and `TestClusterThatRestartsDuringAStoreOutageKeepsItsOwners` in `test/lifecycle`.
