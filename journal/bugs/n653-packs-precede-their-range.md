# n653. Packs of an outage are published before the range of their pause

**Found by:** an independent tester.

**Symptom:** In a store outage every node was paused for 20 s with its clocks stopped. The owner committed a DELETE, and a row 4 s later. A fork to 18 s before the DELETE, which waited for the end of the outage, was empty (P3, C16).

**Cause:** The packs were cut before any answer showed the pause, and closed its times. The range followed only with the next pack.

**Fix:** The owner stores a tenant's pending ranges before it resolves a timestamp. For readers of the store, no pack is cut once a commit has gone a second without an answer: a read of the store's clock comes first.

The cost was three GETs before the first pack after an outage. [j9](j9-silent-clock-errors.md) has since replaced them by one HEAD before every pack.

**Test:** `TestPauseDuringAnOutageIsUncertainAsSoonAsItsCommitsArePublished`, `TestPacksOfAnOutageCloseNoTimeOfAPauseBeforeItsRange`.
