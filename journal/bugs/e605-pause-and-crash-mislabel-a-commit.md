# e605. A pause and a crash make a timestamp select a later commit

**Found by:** an independent tester.

**Symptom:** A node was paused with its clocks stopped, committed a DELETE, and was killed as the store accepted that pack. A time before the DELETE then selected it.

**Cause:** Only the answer to the upload revealed the pause, and the range was due with the next pack. The recovery applied a logged error bound only to the commit that carried it.

**Fix:** Ranges are also stored before each index write, so an index proves that the ranges of its commits exist. A recovery applies the largest logged bound, and that of its own clock, to every commit that the index does not cover (`log/stream/seal_times.go`). After such a crash, the commits of up to one index interval earlier are uncertain too. The store's time of the last pack was not used: it cannot tell a pause from a slow upload. What remains is in [j9](j9-silent-clock-errors.md).

**Test:** `TestCommitAfterAPauseOfTheWallClocksStaysUncertainAfterACrash`.
