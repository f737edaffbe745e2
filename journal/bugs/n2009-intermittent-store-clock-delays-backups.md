# n2009. A wrong clock on one of the store's hosts delayed commits and backups

**Found by:** an independent tester

**Symptom.** A quarter of the store's replies had a `Date` that was 5 s ahead. With 40 tenants at under 100 txn/s in all, the 99th percentile of the lag rose from 0.4 s to between 10 and 29 s (P9), and that of a commit from 23 ms to about 2 s (C16).

**Cause.** Each change between the two clocks started or ended a dispute. Each dispute added a range, which had to be written to the time record and the manifest of every active tenant before its next pack.

**Fix.** After four disputes that each follow within 10 s, a dispute lasts until the clocks have agreed for 10 s. One run then gave 1.7 s for the lag and 28 ms for a commit. Cost: the timestamps of that whole period, and of those 10 s, stay uncertain.

**Test.** `TestAlternatingStoreClocksMakeOneLastingDispute` in `internal/base/clock`.
