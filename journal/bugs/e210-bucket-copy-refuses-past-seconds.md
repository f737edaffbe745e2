# e210. A copy of a stopped cluster's bucket refuses seconds that the original restores

**Found by:** an independent tester.

**Symptom:** A copy that was made N seconds after a clean stop always refused the last N + 5 seconds with `not_backed_up`.

**Cause:** A reader derived the sealer's clock from the seal's `Last-Modified`, which a copy resets.

**Fix:** The marker of a clean stop records how far the store's clock was ahead of the node's. A reader uses that if `Last-Modified` gives an earlier time, at the cost of one GET. A stream that was sealed after a crash, or by an earlier release, has no such marker.

**Test:** `TestTimeSinceACleanStopResolvesInACopyOfTheBucket`.
