# s180. A limit on bandwidth made an intact object count as corrupt

**Found by:** an independent tester.

**Symptom:** A proxy limited large bodies to 100 or 185 kB/s. An in-place restore of 64 MB failed with `object_corrupt` in three of three runs, on an intact store (C9).

**Cause:** Concurrent transfers share the bandwidth, so each pauses for seconds. Each pause counted as a failure of the read, and the one-byte reads of the control rounds passed the limit.

**Fix:** While an attempt is receiving the object, a stall adds no evidence and the call reaches no verdict. It ends with `unavailable` if it times out. A first version also lost the time that the control rounds had added to the timeout, so restores failed that had outlasted a pause of 40 s; that time is kept.

Cost: an object whose body always hangs, on a connection that stays open, was then `unavailable` and started no repair, until [n2411](n2411-body-cut-after-a-pause-is-no-damage.md). A proxy that buffers or cuts all large bodies was [n2412](n2412-failing-large-responses-are-damage.md).

**Test:** `TestThrottledBodyIsNotDamage` and `TestReadOutlastsPausesOfItsBody` in `internal/store/objectstore`.
