# w102, w220. A reset did not count the commits of its source

**Found by:** an independent tester.

**Symptom:** A reset of a fork to a point before its origin reported 0 discarded commits, and so did the undo of a reset to a later point (U8).

**Cause:** Every reset was recorded as a return to the fork's origin.

**Fix:** From format 6, the summary of a reset and its link in the lineage name the source's txid. If the two states continue different txids of the source, the count adds the source's own, from its lineage. A count across an earlier reset without that txid is null.

**Cost:** A reset to another point than the origin reads the source's uncompacted commits, beside its other work.

**Test:** `TestResetCountsTheDiscardedCommitsOfItsSource`.
