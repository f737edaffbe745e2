# p40. Mirrored pieces do not replace a segment that the source has lost

**Found by:** a failure of `TestRunningClusterAndMirrorLoseNoCommitWithTheBucket`, whose first wait ended early.

**Symptom:** After the source's bucket is emptied, a txid that the mirror first gets from the repair gives `object_missing`, although the mirror has every transaction.

**Cause:** The mirror had txids 1 to 3 only as pieces when the source lost its segment of txids 1 to 2. The pieces became a branch that ends at txid 3. The next mirrored manifest has the repair's txids from 3 on, and still refers to the lost segment, so neither leads to txid 4.

**Fix:** If the source marks a segment that the mirror lacks, the mirrored manifest gets substitutes: its own earlier segments, such as the inputs of a lost merge, and a new one from its pieces. They must end at the lost segment's position. Each later manifest takes them from the stored one, so they need no record. When the source archives that generation, the mirror keeps it in the manifest instead.

**What is inherent:** Take two runs in which the mirror has read txids 1 to 3, and the bucket is emptied. In one, txid 4 inserts A and txid 5 deletes it; in the other the row is B. If the owner has compacted and released both before the loss, no store and no disk differs between the runs afterwards, so nothing can restore txid 4. Such txids stay listed as lost. The bound is the mirror's lag.

**Tests:** `TestMirroredPiecesReplaceASegmentThatTheSourceHasLost`, `TestMirroredSegmentsReplaceAMergeThatTheSourceHasLost`.
