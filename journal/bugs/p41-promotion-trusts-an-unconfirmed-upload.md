# p41. A repeated promotion trusts an upload that was never confirmed

**Found by:** a search for every way in which a corrupted upload can count as confirmed.

**Symptom:** After `store promote` to a store that does not validate checksums, such as SeaweedFS, a restore gives `object_corrupt`. An earlier attempt had ended between a corrupted upload and its read-back.

**Cause:** The exact copy skipped each data object that the target listed with the right size.

**Fix:** On such a target it skips only what a manifest or index of the target references, and compares the rest.

**Cost:** One more probe. On such a target, the frozen period also includes reading its manifests and unreferenced objects.

**Test:** `TestRepeatedExactCopyReplacesASnapshotThatWasCorruptedOnItsWayIn`.
