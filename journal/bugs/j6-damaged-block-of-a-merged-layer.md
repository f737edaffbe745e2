# j6. One damaged block of a merged layer lost nearly all of its txids

**Found by.** A review of the page format.

**Symptom.** One flipped bit lost 39 of 42 txids, where a segment in txid order lost 21. A point that restored around a damaged block stopped doing so once a merge put it inside a layer.

**Cause.** A run block holds patches from nearly every transaction of its layer. The index shows only which pages a whole layer replaces, not a part of it.

**Fix.** A merged layer of 128 blocks or more ends with two parity blocks, from which a repair rebuilds any two adjacent blocks. Their payload is empty, so the previous release reads such a layer. A restore that meets a damaged block also looks for later images inside a partial layer. A parity object for each layer would survive a deletion too, but was calculated at 3 to 7% and needs rules in the collector. Cost: under 2% of a large merged layer.

**Test.** `TestParityOfAMergedLayerRecoversTwoAdjacentBlocks` and `TestImagesWithinALayerReplaceThePagesOfAnEarlierDamagedBlock`.
