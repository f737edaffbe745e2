# n2662. After `accept-loss`, the newest manifest does not end the loss of a rollback

**Status:** Open.

**Found by:** an independent tester, as the remainder of [s210](s210-rollback-over-a-compaction-blames-the-index.md).

**Symptom:** A manifest and its witness were rolled back over a compaction while the owner was down, and the operator confirmed `accept-loss`. Seven published txids were listed as lost, although their segments existed (P1). Putting the newest manifest back and verifying changed nothing (C13). The former owner's return on its disk, and another verification, ended the loss.

**Cause:** `accept-loss` gives the rolled-back manifest a later ownership, which supersedes the returned version. Nothing adopts unreferenced segments, so the orphan sweep should delete them later; that was not run.

**Fix:** None was tried. It needs a merge of two manifests, or a search of unreferenced segments by their checksums. Refusing `accept-loss` would strand a tenant whose newest manifest is gone.

**Test:** `TestNewestManifestEndsTheAcceptedLossOfARollback` in `test/lifecycle`, expected to fail.
