# t11. Mirrored pieces had no scrub

**Found by:** a review after small tails began to wait up to 40 minutes for their compaction.

**Symptom:** A deleted or corrupt object under `mirror-streams/` made the latest points of its tenants unrestorable from the mirror until their compaction. The source still had the commits, and every metric was normal.

**Cause:** The scrub read only what manifests reference. Adding pieces to its weekly turn would have read almost none of them.

**Fix:** Each stream's objects are read at the start of a process and every 15 minutes, beside the rounds. A damaged one is rewritten under its own key from the pieces of the source's index, so the mirror's index does not change. Dropping the run and copying it again was rejected: if the source has lost its packs, that discards intact pieces. A piece that the source no longer lists whole counts in `bilberry_mirror_damaged_objects`, and is checked each minute until its compaction is mirrored.

**Cost:** For each stream and scrub, one GET of each referenced object, about 240 for 40 minutes of rounds, and a read of both indexes (calculated).

**Test:** `TestScrubReplacesDamagedPiecesBeforeTheCompactionOfASmallTail`.
