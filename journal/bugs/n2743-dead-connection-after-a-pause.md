# n2743. After a long pause, an upload waits on a dead connection

**Found by:** an independent tester. It is a cost of the fixes of [s200](s200-hedges-overload-a-slow-link.md) and [s201](s201-snapshot-never-finishes-on-a-slow-link.md).

**Symptom:** A proxy paused a large upload for 13 s. Soon afterwards, an outage of 3 s left the open connections silent for good. The tenant's `sync` returned 23 s after the outage, in three runs, instead of under 3 s before those fixes (O20: 15 s). The restore was exact, and another tenant was not delayed. After pauses of 3 s and an outage of 30 s, it took 4 s.

**Cause:** A transfer may pause twice as long as it has before, up to a minute, before another request starts. A dead connection looks like such a pause.

**Fix:** The allowance is at most 14 s, so the next request starts within 15 s of the last byte, and so of the end of the outage. At 15 s the test ended after 15.14 s. The slow-link tests of s200 and s201 pass unchanged.

**Test:** `TestUploadReplacesADeadConnectionSoonAfterAPause`.
