# n1812. A deletion that spans the start of a fenced owner's next epoch drops its tenants

**Found by:** an independent tester, as a way around the fix of [n1505](n1505-fenced-owner-of-an-emptied-bucket.md).

**Symptom:** After a pause of 2.4 s, tenants had neither an owner nor a backup (O15). It took a deletion that reached the manifests before the index, reached them just after the index was rewritten, or ran while the owner waited for a replica. The files were kept.

**Cause:** The node checked only its index, once, and then dropped the manifests of the ended epoch.

**Fix:** The next epoch inherits the manifests until it has loaded their tenants (`control/tenant/inherited_manifests.go`). It rewrites a lost one if that names its stream and no node knows a later owner. The check of the index is repeated until a new epoch is open; empty copies that the owner has prepared for that epoch no longer count as a later process. The cost is one call to each node for each lost manifest, which waits while a node is silent or runs an earlier release.

**Test:** `emptied_bucket_fence_test.go` in `test/lifecycle`.
