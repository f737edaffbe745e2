# s210. A rollback over a compaction is reported as damage to the stream's index

**Found by:** an independent tester, as a lead; a developer reproduced it.

**Symptom:** A manifest and its witness were rolled back over a compaction while the owner was down. Errors named only the intact index (P4), and advised `accept-loss`. That listed seven txids as lost, although putting the newest manifest back recovers them all.

**Cause:** The index had dropped the compacted pieces, and the old manifest lacks their segments. No version bound covers a compaction.

**Fix:** The error for that gap, which restores, claims and the preview of `accept-loss` show, names the manifest and says to put its newest version back first. It costs nothing. `accept-loss` is not refused, since that version may be gone. Nothing adopts unreferenced segments, which is [n2662](n2662-newest-manifest-ends-no-accepted-loss.md).

**Test:** `TestRollbackOverACompactionNamesTheManifest` in `test/lifecycle`.
