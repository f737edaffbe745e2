# n2334. Concurrent transactions of many tenants bypassed the limit of the log

**Found by:** an independent tester

**Symptom.** During a store outage, 60 forks of one owner token each got one insert of 8 MiB at once. All committed, and the log reached 483 MiB with a `max_log_bytes` of 64 MiB. Sent one at a time, 52 were refused. L1 allows only one transaction beyond the limit. This bypasses the fix of n2001.

**Cause.** Backpressure applies when a transaction starts, so transactions that overlap are all admitted on the same size of the log.

**Fix.** A transaction that has written over 512 KiB is rolled back at its commit, with `backlog_full`, if the log and the other such commits in progress have reached the limit. Deletions, smaller transactions and in-place restores are still checked only at their start. Cost: its work is wasted. A commit in progress counts with whole pages, so this can refuse a transaction whose patches would have fitted.

**Test.** `TestOverlappingTransactionsOfManyTenantsMeetTheLogLimit` in `test/lifecycle`.
