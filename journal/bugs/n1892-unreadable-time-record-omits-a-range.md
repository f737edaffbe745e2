# n1892. An unreadable time record omits a range

**Found by:** an independent tester.

**Symptom:** A tenant committed after a pause, while GETs of one key of its absent time record or fallback failed for 10 s. Once they succeeded again, a timestamp in the pause selected the later commit without an error (P3, C16). No node crashed.

**Cause:** A writer skipped an unreadable record for a minute and published the commits, because readers fail on it too. But unlike a corrupt object, it can become readable. A seal skipped the node's unreadable record likewise.

**Fix:** The record is written even if its fallback cannot be read, and the fallback takes the ranges of an unreadable record. If both are unreadable, they count as [unwritable](n1508-unwritable-time-record-stalls-packs.md). A seal that needs the node's record fails with `unavailable` until it is readable.

The cost: the stalls of n1508 now also follow from unreadable objects.

**Test:** `TestTemporarilyUnreadableTimeRecordOmitsNoRange`, `TestRecoveryWaitsForAnUnreadableTimeRecordOfTheNode`.
