# n1004. A silent owner loses its names while an emptied bucket is rebuilt

**Found by:** an independent tester, in [the fix for lost names](routes-lost-node-records-and-names.md).

**Symptom:** The bucket was emptied, and an idle owner was paused for some seconds. A creation took its tenant's name, and that tenant was never served again.

**Cause:** A node that did not answer within 3 s counted as one that denied having the tenant.

**Fix:** Without a denial the lookup fails with `unavailable`, unless the node is removed, or its stored index shows that it has failed over or stopped without tenants. The cost: for 10 minutes after a node has lost its index or record, one such silent node makes it refuse creations, unknown names and calls to deleted tenants. In an emptied bucket, that includes a node that failed over or was drained long ago and was never removed; [`node remove`](s64-removal-in-an-emptied-bucket.md) ends that.

**Test:** `TestSilentOwnerKeepsItsNamesWhileAnEmptiedBucketIsRebuilt` in `test/lifecycle`. `TestNodeThatHasFailedOverBlocksNoNameAfterALossInTheStore` checks the other direction.
