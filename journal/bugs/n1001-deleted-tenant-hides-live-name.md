# n1001. A deleted tenant hides a live one while an emptied bucket is rebuilt

**Found by:** an independent tester, in [the fix for lost names](routes-lost-node-records-and-names.md).

**Symptom:** A name had a deleted tenant on a busy node and a live one on an idle node. After the bucket was emptied, SQL gave `tenant_not_found`, and a creation took the name. Both live tenants then answered under it, until the first one was displaced for good.

**Cause:** The deleted tenant rewrote the name first, and the nodes were asked only about an absent name.

**Fix:** Routes, creations and the admission to a deleted tenant also ask them if the name refers to a deleted tenant. Each of these costs two more GETs for such a name. A first version exceeded the route's 5 s on a slow store, so the route's check gets half of the remaining time, and the admission decides. For commands with `--store`, see [s62](s62-deleted-tenant-rewrites-a-live-name.md).

**Test:** `TestDeletedTenantDoesNotHideALiveOneWhileAnEmptiedBucketIsRebuilt` in `test/lifecycle`.
