# s211. A manifest that is lost just before its owner fails over is not rewritten

**Found by:** an independent tester, as a lead; a developer reproduced it.

**Symptom:** Both copies were deleted, and the owner was paused for 8 s before it had noticed. The tenant then gave `object_missing`, although that process still had the manifest (C7).

**Cause:** No node can claim a tenant without a manifest. The former owner [rewrote it](n1815-failover-inside-a-bucket-deletion.md) only if the store had lost its abandoned index too.

**Fix:** It also does so if the witness equals the manifest in its memory. The other checks remain: no marker of a later ownership exists, and every node that is not removed denies having had the tenant. The cost is one GET for each attempt. After a crash, or while a node is silent, the tenant stops as C7 allows, and the operator copies the witness.

**Test:** `TestFormerOwnerRewritesAManifestThatWasLostBeforeItsFailover` in `test/lifecycle`.
