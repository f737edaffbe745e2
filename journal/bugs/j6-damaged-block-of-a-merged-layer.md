# j6. One damaged block of a merged layer lost nearly all of its txids

**Found by.** A review of the page format.

**Symptom.** One flipped bit lost 39 of 42 txids, where a segment in txid order lost 21. A point that restored around a damaged block stopped doing so once a merge put it inside a layer.

**Cause.** A run block holds patches from nearly every transaction of its layer. The index shows only which pages a whole layer replaces, not a part of it.

**Fix.** A merged layer of 128 blocks or more ends with two parity blocks, from which a repair rebuilds any two adjacent blocks. Their payload is empty, so the previous release reads such a layer. A restore that meets a damaged block also looks for later images inside a partial layer. A parity object for each layer would survive a deletion too, but was calculated at 3 to 7% and needs rules in the collector. Cost: under 2% of a large merged layer.

**Test.** `TestParityOfAMergedLayerRecoversTwoAdjacentBlocks` and `TestImagesWithinALayerReplaceThePagesOfAnEarlierDamagedBlock`.

## Sparse copies

Two sparse copies that each lacked a part of one range were not combined, because a read asked each for the whole range. A read that no copy can serve is now halved, down to one page. If a page is in no copy, a range of 2,048 pages costs up to 12 attempts instead of one. `TestSparseCopiesProvideARangeBetweenThem` shows it.

## `lost` listed txids that restore

A mark had one range, so it spanned everything between two damaged blocks. It also ignored truncations, and images in later layers.

An object now has one mark for each run of lost txids, which needs no new field. `verify.ListLosses` follows the damaged pages through the table and the later layers of the generation. It runs after the repair has started its generation, and in each later verification. Bisecting with test restores was rejected: a truncation makes the lost txids non-contiguous, so it would list points that fail. So did a first model that treated each page alone: a restore skips a block of several pages only if later layers replace them all. Random histories showed that, and 120 of them now agree with the restores.

The cost: each verification of such a tenant reads those tables, until every damaged page is replaced. `lost` stays an upper bound beyond 16 runs for one object, past the end of the generation, and for damage to other objects than a layer's blocks. That breaks no promise: P8 requires that every lost point is listed, and C12 that the loss ends at the next snapshot.

`TestLostIsExactAfterDamageToTwoBlocksOfAShrinkingDatabase` and the two tests `TestLostOmitsTheTxids...` restore every txid and compare.
