# w402. The compaction of a dense node falls behind

**Found by:** an independent tester.

**Symptom:** With 1,500 tenants at 5 MB/s and a log of 256 MiB, 63% of the writes got `backlog_full`. The store was healthy and the cores were idle.

**Cause:** Two to four tails were compacted at once, whatever their size. A small one takes 0.43 s of round trips.

**Fix:** The queue bounds bytes instead of jobs. A tail weighs what its tenant has in the log when its job starts, from 2 to 32 MiB, so 32 to 64 small ones run at once. Its stored size would not do, since that is compressed. A tail that the log lacks weighs 32 MiB.

**Cost:** More concurrent store requests while compactions are due. The limits on CPU and bandwidth are unchanged, and so is the concurrency of merges. The rate under load is not measured.

**Test:** `TestConcurrencyOfCompactionsFollowsTheSizeOfTheirTails`.
