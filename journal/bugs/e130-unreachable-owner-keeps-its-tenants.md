# e130. An owner that accepts no connections never fails over

**Found by:** an independent tester.

**Symptom:** With inbound traffic dropped, every request through another node was `unavailable`.

**Cause:** Heartbeats use connections that the owner dials.

**Fix:** A node that has received no probe for 15 s asks others to probe it. If two healthy nodes fail to, twice, that is a fault for the [fault monitor](e122-hung-disk-keeps-its-tenants.md). A fence by the replicas would not do, because the owner can open the next epoch at once. The tenant was writable after 37 s. The new peer call is used only with format 3. The cost: clients that still reach that node directly lose it too.

**Test:** `TestOwnerThatAcceptsNoConnectionsLosesItsTenants` in `test/lifecycle`, which also shows that one node's failure to connect moves nothing.
