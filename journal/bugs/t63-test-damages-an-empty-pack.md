# t63. A test damaged a pack that no restore needs

**Found by:** one failed precondition of `TestUndoPointOfASharedForkRestoresDespiteADamagedUnindexedPack`.

**Symptom:** The fork restored although the last pack of its stream was truncated. At `b4f7ca57` that happened in 9 of about 90 runs, and in none of 700 at a later commit.

**Cause:** The test, not the product. In each of five traces, the last key was that of a pack without commits, stored within 60 ms of the one with the commit.

**Fix:** The test truncates every pack since its commit. At `b4f7ca57` it then passed 50 of 50 runs.
