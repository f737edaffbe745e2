# e408. A restart forgets damage that the owner has met

**Found by:** an independent tester.

**Symptom:** After a failed download and a restart, no repair followed, and `sync` confirmed commits that did not restore.

**Cause:** The request for a scrub was only in the planner's memory.

**Fix:** The manifest's `pending_damage`; see [e403](e403-position-advances-after-damage.md).

**Test:** `TestReportedDamageHoldsThePositionUntilItsRepair` and `TestDamageThatAScrubFindsOutlastsACrashBeforeItsRepair`.
