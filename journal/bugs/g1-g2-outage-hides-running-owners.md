# g1, g2. In a store outage a node cannot reach tenants whose owners run

**Found by:** an independent tester.

**Symptom.** A third to a half of the tenants stayed unavailable through a node that had no route to them.

**Cause.** Without the store, a lookup asked the nodes in ring order. All lookups shared 200 calls a second, and each began again at the first node after its timeout (g1). A node had only the addresses that it had read from the store (g2).

**Fix.** The [name directory](../name-directory.md) answers in one call, and gossip spreads every address.

**Test.** `TestEveryTenantIsReachableThroughRestartedNodesDuringAStoreOutage` in `test/lifecycle`.
