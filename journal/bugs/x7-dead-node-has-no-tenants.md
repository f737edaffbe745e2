# x7. A dead node seemed to have no tenants

**Found by:** an independent tester.

**Symptom:** After the loss of two of three nodes in turn, the tenant list of a dead node said "No live tenant matches", and the fleet page gave the tenants of the survivor as the total of those that were down.

**Cause:** A listing skips a node that is marked absent, which it can be before its tenants have other owners. A query of one node asks no other, so nothing reported it. The headings ignored the nodes that had not answered.

**Fix:** A query of an absent node has it in `missing_nodes` until the store shows that it has no tenant. The headings say "At least" while a node is not counted.

**Cost:** Such a query reads the node's record and lists its tenants in the store, for at most `nodeTimeout`. Other queries are unchanged.

**Test:** `TestQueryOfAFailedNodeReportsItWhileItHasTenants` in `test/lifecycle`, and `TestListsShowEveryColumnKeepTheirFilterAndStateWhatTheyLack` in `test/console`.
