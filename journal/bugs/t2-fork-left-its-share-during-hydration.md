# t2. A fork did not count in its disk share while it was hydrated

**Found by.** Continuous integration.

**Symptom.** `TestForksOfOneOwnerTokenShareItsDiskSpace` failed once: a node admitted 14 forks where 13 fit.

**Cause.** The reservation of a fork's absent pages shrank as they arrived, and its file was measured only every 200 ms. In between, the fork counted for as little as nothing.

**Fix.** The hydration records the file's size after each range that it keeps. Cost: one lock for each range. Of the other intermittent failures, seed 199 was [j10](j10-candidates-lack-the-right-txid.md), and the drain before an undeletion has not recurred.

**Test.** `TestForkCountsInItsShareThroughoutItsHydration`.
