# e126. In a store outage, a reused name is reachable only through its owner

**Found by:** an independent tester.

**Symptom:** Nodes whose cached route led to the deleted tenant failed every request for the whole outage.

**Cause:** The deleted tenant could not resolve its name and answered `unavailable`, which does not refresh a route.

**Fix:** It answers `not_owner`, so the entry node drops the route and asks its peers. The first such request on each node still waits 5 s for the store.

**Test:** `TestReusedNameIsReachableThroughEveryNodeDuringAStoreOutage` in `test/lifecycle`.
