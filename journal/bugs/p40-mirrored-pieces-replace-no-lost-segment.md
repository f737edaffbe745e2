# p40. Mirrored pieces do not replace a segment that the source has lost

**Found by:** a failure of `TestRunningClusterAndMirrorLoseNoCommitWithTheBucket`, whose first wait ended early.

**Symptom:** After the source's bucket is emptied, a txid that the mirror first gets from the repair gives `object_missing`, although the mirror has every transaction.

**Cause:** The mirror had txids 1 to 3 only as pieces when the source lost its segment of txids 1 to 2. The pieces became a branch that ends at txid 3. The next mirrored manifest has the repair's txids from 3 on, and still refers to the lost segment, so neither leads to txid 4.

**Open:** A fix must write a replacement segment from the pieces into the mirrored manifest, and keep it across later manifests. Nothing is answered wrongly, no point that the mirror had is lost, and the latest state restores. The test above now waits until the segments are mirrored.

**Test:** `TestMirroredPiecesReplaceASegmentThatTheSourceHasLost`, expected to fail.
