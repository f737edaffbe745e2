# n1815. A tenant whose failover a bucket deletion interrupts is not rebuilt

**Found by:** an independent tester.

**Symptom:** An owner was paused for 6 s. Its manifests were deleted before a node had claimed the tenants, and its index after it had resumed. The tenants gave `tenant_not_found` and had no backup (O15). Their files were kept.

**Cause:** The index was intact when the owner resumed, so it began a new stream. A claim needs the manifest, and the index and packs of the abandoned one.

**Fix:** The process keeps its last abandoned index in memory. Once the store has lost that index too, it writes it and the [inherited manifest](n1812-deletion-between-two-epochs.md) again, and claims the tenant from its files. First every node that is not removed must deny having had the tenant, since a successor may have failed over in turn. So a silent node delays the rebuild until it answers or is removed. An earlier attempt rewrote only the manifest, and its claim failed.

**Test:** `TestDeletionReachesTheManifestOfAFailedOverOwnerBeforeItsIndex` and `TestFormerOwnerLeavesATenantToItsSuccessorWhenADeletionReachesItsAbandonedIndex` in `test/lifecycle`.
