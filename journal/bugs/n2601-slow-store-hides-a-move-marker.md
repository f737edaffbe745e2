# n2601. A slow former bucket keeps a resumed node from finding the move marker

**Found by:** an independent tester, in the fix of [n2103](n2103-removed-node-serves-the-former-bucket.md).

**Symptom:** Two of eight nodes were paused, and replaced in a bucket move. They resumed while the former bucket took 250 ms for each request, never stopped, and acknowledged 422 writes in 25 s that the cluster never saw (O13, P6). With five nodes and 150 ms, they acknowledged 8 writes between 1.0 and 1.4 s after the pause.

**Cause:** The check of a marker makes up to 15 reads in sequence. It had a timeout of 3 s in all, and requests waited for it for 1 s.

**Fix:** The timeout restarts at each answer of the store. Once the first read has found a new marker, requests wait until 10 s after the pause. The cost is that wait, only in a bucket that has a marker.

**Test:** `TestRequestAfterAPauseWaitsUntilASlowStoreHasConfirmedTheMoveMarker` and `TestWaitAfterAPauseEndsIfTheMoveMarkerCannotBeConfirmed` in `internal/control/cluster`.
