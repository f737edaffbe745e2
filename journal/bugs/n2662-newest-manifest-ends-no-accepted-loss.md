# n2662. After `accept-loss`, the newest manifest does not end the loss of a rollback

**Status:** Fixed.

**Found by:** an independent tester, as the remainder of [s210](s210-rollback-over-a-compaction-blames-the-index.md).

**Symptom:** A manifest and its witness were rolled back over a compaction while the owner was down, and the operator confirmed `accept-loss`. Seven published txids were listed as lost, although their segments existed (P1). Putting the newest manifest back and verifying changed nothing (C13). The former owner's return on its disk, and another verification, ended the loss.

**Cause:** `accept-loss` gives the rolled-back manifest a later ownership, which supersedes the returned version. Nothing adopts unreferenced segments, so the orphan sweep should delete them later; that was not run.

**Fix:** `verify --manifest FILE` takes the version from before the rollback. Its segments are offered like a former owner's log, and to the recovery of a gap, after the last restorable state has been compared in both histories. They are rewritten under new keys. A first version served only gaps, and failed this bug's test: with an intact log `accept-loss` makes no gap, and the tenant has a lost tail.

Rejected: adopting listed segments, because a fenced writer's uncommitted upload continues the same checksum; and reading the version that an operator puts back, because whichever node first reads it undoes that from the witness, so the owner may never see it. Putting it back after `accept-loss` therefore still changes nothing. The orphan sweep kept only segments that start in a lost range. It now keeps every one before the end of such a loss, since a merge may have made it span the loss's start.

**Test:** `TestNewestManifestEndsTheAcceptedLossOfARollback` in `test/lifecycle`.
