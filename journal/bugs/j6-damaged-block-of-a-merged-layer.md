# j6. One damaged block of a merged layer lost nearly all of its txids

**Found by.** A review of the page format.

**Symptom.** One flipped bit lost 39 of 42 txids, where a segment in txid order lost 21. A point that restored around a damaged block stopped doing so once a merge put it inside a layer.

**Cause.** A run block holds patches from nearly every transaction of its layer. The index shows only which pages a whole layer replaces, not a part of it.

**Fix.** A merged layer of 128 blocks or more ends with two parity blocks, from which a repair rebuilds any two adjacent blocks. Their payload is empty, so the previous release reads such a layer. A restore that meets a damaged block also looks for later images inside a partial layer. A parity object for each layer would survive a deletion too, but was calculated at 3 to 7% and needs rules in the collector. Cost: under 2% of a large merged layer.

**Test.** `TestParityOfAMergedLayerRecoversTwoAdjacentBlocks` and `TestImagesWithinALayerReplaceThePagesOfAnEarlierDamagedBlock`.

## Sparse copies

Two sparse copies that each lacked a part of one range were not combined, because a read asked each for the whole range. A read that no copy can serve is now halved, down to one page. If a page is in no copy, a range of 2,048 pages costs up to 12 attempts instead of one. `TestSparseCopiesProvideARangeBetweenThem` shows it.

## Open

`lost` still lists points that restore. A damage mark has one range, so it spans everything between two damaged blocks of a layer. It also ignores truncations, and images in later layers. Such a point restores by its txid, but `restorable` omits it. A fix needs several ranges in a mark, which is a format change, and a comparison of the page indexes of later layers. It was not attempted. `TestLostOmitsTheTxidsBetweenTwoDamagedBlocksOfALayer` is expected to fail.
