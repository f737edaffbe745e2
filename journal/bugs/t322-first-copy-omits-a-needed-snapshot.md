# t322. A mirror's first copy omits the only snapshot that its latest point has

**Found by:** a reading of the fix of [t241](t241-first-copy-waits-for-an-unneeded-snapshot.md).

**Symptom:** A tenant had a lost segment, and a later snapshot that was unreadable during the first copy. The mirror reported the tenant as copied, but could not restore it until the next scrub, up to a week later.

**Cause:** The check of the path from the earlier snapshot counted only new damage, and not what the source had marked.

**Fix:** A marked segment or pack on that path fails the copy, which is then repeated.

**Test:** `TestFirstCopyWaitsForAnUnreadableSnapshotThatFollowsALostSegment` in `test/mirror`.
