# v54. Deletions and small commits pass the limit of the log

**Found by:** a review of the fix of [n2334](n2334-concurrent-tenants-bypass-the-log-limit.md).

**Symptom:** A `DELETE` whose trigger inserts committed 900 kB on a full log, and any number of tenants could each do so.

**Cause:** Deletions, small transactions and in-place restores were checked only at their start, and the allowance for deletions was one for each tenant.

**Fix:** At 125% of `max_log_bytes` every SQL transaction is rolled back at its commit. Large deletions and in-place restores also count the large commits in progress.

**Cost:** Deletions are refused from that size until the log shrinks. A commit makes one comparison more, and a pass over the tenants only near the limit.

**Tests:** `TestOverlappingSmallCommitsAndDeletionsStopAtTheLogCeiling` and `TestOverlappingInPlaceRestoresMeetTheLogLimit`.
