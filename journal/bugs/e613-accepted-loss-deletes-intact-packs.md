# e613. An accepted loss deleted intact packs

**Found by:** an independent tester

**Symptom.** One pack was missing when `accept-loss` ran. Its reply named the stream's last txid, but the tenant continued before the missing pack, and the intact later packs were deleted after `gc_grace`.

**Cause.** The gap moved the compacted txid past those pieces, which released them. The reply did not read the packs.

**Fix.** The loss seal first writes lost pieces again from any remaining log copy (see [e616](e616-replicas-discard-uncompacted-frames.md)), so the tenant usually keeps every published commit. Otherwise the pieces in a gap stay until it expires, as those of a skipped range do, and the reply names the last txid that the store leads to. A txid in a gap still does not restore when the missing pack returns later, since the tenant has continued without it. Cost: a former stream keeps that tenant's later pieces for as long.

**Test.** `TestIntactPackInAGapIsKeptUntilTheGapExpires`, `TestAcceptedLossFirstRepairsAPackFromTheRemainingReplica` and `TestAcceptLossNamesTheTxidBeforeALostPack` in `test/lifecycle`.
