# n1815. A tenant whose failover a bucket deletion interrupts is not rebuilt

**Found by:** an independent tester.

**Symptom:** An owner was paused for 6 s. Its manifests were deleted before a node had claimed the tenants, and its index after it had resumed. The tenants gave `tenant_not_found` and had no backup (O15). Their files were kept.

**Cause:** The index was intact when the owner resumed, so it began a new stream. A claim needs the manifest, and the index and packs of the abandoned one.

**Fix:** Open. An attempt rewrote the [inherited manifest](n1812-deletion-between-two-epochs.md) of an abandoned stream too, once the node had noticed a loss. The claim then failed on the missing snapshot and index, so that was undone. A fix must also keep the abandoned index in memory and claim from local files alone.

**Test:** `TestDeletionReachesTheManifestOfAFailedOverOwnerBeforeItsIndex` in `test/lifecycle` is expected to fail.
