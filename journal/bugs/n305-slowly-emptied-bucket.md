# n305. A bucket that is emptied in key order is not noticed

**Found by:** an independent tester.

**Symptom:** A recursive deletion reached `tenants/` 15 s after `streams/`. A minute later `doctor` passed and `sync` confirmed commits of a tenant without a backup.

**Cause:** The loss of the stream index started one audit of each tenant, which found them still intact. The next look was a compaction or the hourly audit.

**Fix:** After that loss the node repeats the audits: every 5 s at first, and later at an eighth of the time since it last found damage, until that equals the regular period. The cost is about 70 more audits of each tenant after each loss of an index, by calculation. No check can tell that a deletion is still running, so the operator must stop it first.

**Test:** `TestBucketThatIsEmptiedInKeyOrderIsRebuilt` in `test/lifecycle`.
