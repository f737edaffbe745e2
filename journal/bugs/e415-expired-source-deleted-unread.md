# e415. The database of an expired source was deleted unread

**Found by:** an independent tester

**Symptom.** A deleted source's snapshot had a flipped byte, and the source expired. A drain then deleted its intact files, and no point of its shared fork restored.

**Cause.** Expiry read only those held snapshots that had a parent, and no held segment. The collector of retired files took any state of a tombstone for expired, although a fork pinned it.

**Fix.** Expiry reads every object that it newly holds, so that the ordinary repair runs first. A pinned tenant does not expire during that repair: the first version did, and lost the point in one run of five. The collector proves pinned txids as in [e617](e617-expired-files-of-a-pinned-txid.md). Cost: one more read of what is held.

**Test.** `TestDeletedSourceRepairsWhatItsForksNeedBeforeItExpires` and `TestDrainSavesAPinnedTxidThatOnlyTheFilesOfATombstoneHave` in `test/lifecycle`.
