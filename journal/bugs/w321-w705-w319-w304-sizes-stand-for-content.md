# w321, w705, w319, w304. A move and a repair do not read what they trust

**Found by:** an independent tester.

**Symptom:** A move kept a corrupt or archived object of the target (w321, w705), and failed for ever on an unreadable one that was listed as lost (w319). `store repair` of a mirror skipped its uncompacted commits (w304).

**Cause:** The exact copy compared sizes, and had no case for an unreadable object. Only a following process scrubbed the mirrored streams.

**Fix:** A repair scrubs those streams. A move and its dry run run that repair on the target before the freeze; an archived object is unreadable, and is replaced. The exact copy trusts only what the target's manifests reference, and compares any other object that has a checksum. An unreadable object stops it only if it is needed, unmarked, and not intact in the target. The report names each damaged object.

**Cost:** The move and its dry run each read the whole target, outside the pause.

**Tests:** `TestOneUnusableObjectCostsNoPointUnlessTheReportNamesIt`, `TestMoveFromAnOriginalThatListsASegmentAsLost`. They make an object unreadable; none uses a storage class.
