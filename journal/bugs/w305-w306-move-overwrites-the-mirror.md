# w305, w306. A move overwrites what only the mirror has

**Found by:** an independent tester.

**Symptom:** `store promote` to a mirror dropped its substitutes of lost segments, and its branches.

**Cause:** The exact copy replaced each mirrored manifest by the bytes of the source's.

**Fix:** It applies the mirror's own steps to the source's manifest: substitutes replace lost segments, and branches are inherited. A mirrored history that the source does not continue becomes a further branch. That includes mirrored pieces whose packs the source has lost or rolled back. A damaged manifest or a fence does not replace a mirrored one.

**Cost:** During the pause, each mirror index is read once, and the target's manifests once more.

**Tests:** `TestMoveFromAnOriginalThatListsASegmentAsLost`, `TestMoveKeepsThePointsThatARollbackHasTakenFromTheOriginal`, `TestOneUnusableObjectCostsNoPointUnlessTheReportNamesIt`.
