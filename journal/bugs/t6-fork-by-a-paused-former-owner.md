# t6. The fix of a fork from the wrong tenant had no test

**Found by:** the simulation.

**Symptom:** A paused former owner forked the deleted tenant of a reused name.

**Cause:** An administrator's fork did not confirm ownership. Commit 3163424 added that.

**Fix:** Only the test is new.

**Test:** `TestFencedOwnerDoesNotForkForTheAdministrator` in `internal/server/admin`. A scenario with a paused node passed without the fix too, and was dropped.
