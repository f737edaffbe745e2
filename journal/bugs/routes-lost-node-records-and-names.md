# Routes. Lost node records and names, and two outdated caches

**Found by:** an independent tester, as leads; the last one by an intermittent test.

| Symptom | Cause | Fix | Test |
|-|-|-|-|
| A running node did not rewrite its lost record. | It did so only after losing its stream index. | It heals the record every minute, which costs two GETs. | `TestRunningNodeRewritesItsLostRecord`, `TestIdleNodeRewritesOneDamagedCopyOfItsRecord` |
| While an emptied bucket was rebuilt, SQL gave `tenant_not_found` for a live tenant, and a creation could take its name. | An absent name was final. | If the node's own record is absent, or it lost an object in the last 10 minutes, it asks the other nodes first. Each creation and unknown name costs two more GETs. A deletion that has reached the names and no node record is still not seen. | `TestLiveTenantKeepsItsNameWhileAnEmptiedBucketIsRebuilt` |
| `node drain` once gave `not_found` for a ready node. | By reading: a cached removal, or a cached listing. It was not reproduced on processes. | The drain reads the record of a node that is unknown or cached as removed. | `TestRefreshNodeReplacesACachedRemoval` |
| `TestRestartKeepsTenantsAndRoutes/crash` failed once. | Slow store requests can stretch a restart beyond the 4 s for which routes were held. Every node then read every route, although the owner was answering. | A route is held for up to 8 s once its owner answers again. | `TestRouteIsHeldWhileItsRestartedOwnerRecovers` |
