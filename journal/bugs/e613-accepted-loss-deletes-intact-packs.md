# e613. An accepted loss deleted intact packs

**Found by:** an independent tester

**Symptom.** One pack was missing when `accept-loss` ran. Its reply named the stream's last txid, but the tenant continued before the missing pack, and the intact later packs were deleted after `gc_grace`.

**Cause.** The gap moved the compacted txid past those pieces, which released them. The reply did not read the packs.

**Fix.** The loss seal first writes lost pieces again from any remaining log copy (see [e616](e616-replicas-discard-uncompacted-frames.md)), so the tenant usually keeps every published commit. Otherwise the pieces in a gap stay until it expires, as those of a skipped range do, and the reply names the last txid that the store leads to. Cost: a former stream and its replicas keep that tenant's later pieces for as long.

If the pack returns, or a late replica writes it again, the next verification appends its transactions to the generation before the gap, and records the last in the gap's `recovered` (format 3). They then restore and fork like any point (C13). The live tenant has continued without them, so only an in-place restore brings them back into it. Cost: each verification reads the packs of an unrecovered gap.

**Test.** `returned_pack_test.go`, `TestIntactPackInAGapIsKeptUntilTheGapExpires`, `TestAcceptedLossFirstRepairsAPackFromTheRemainingReplica` and `TestAcceptLossNamesTheTxidBeforeALostPack` in `test/lifecycle`.
