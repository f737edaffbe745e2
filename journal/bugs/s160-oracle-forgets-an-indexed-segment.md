# s160: The simulation reported the loss of a segment that the index still listed

**Found by:** simulation seed 623220, at `35e0833`.

**Symptom:** `last_copy_object`: collection emptied a seal, "which destroys the last copy of txids 13 to 18". Later restores from the store, through those txids, were exact.

**Cause:** The oracle was wrong. A recovery had stored the transactions as a segment, to which its seal and the stream's index referred. The oracle knew segments only from packs. It remembers those of a deleted pack, but forgot those of an overwritten one.

**Fix:** A segment of an emptied pack stays a copy while the newest index lists the same objects. Emptying any other pack is still a violation, and deleting such a segment now is one. With this change alone, the seed passes at that commit. No cost.

**Test:** `indexed_pieces_test.go` in `internal/tools/simulation/lastcopy`.
