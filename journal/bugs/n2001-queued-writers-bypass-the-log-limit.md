# n2001. Queued writers bypassed the limit of the log

**Found by:** an independent tester

**Symptom.** During a store outage, 60 concurrent inserts of 8 MiB into one tenant all committed, and the log reached 483 MiB with a `max_log_bytes` of 64 MiB. Sent one at a time, 52 were refused. L1 allows only one transaction beyond the limit.

**Cause.** A statement passed backpressure before it waited for the write lock, so every queued writer was admitted on the size that the log had before the first of them.

**Fix.** A writer that had to wait passes backpressure again once it has the lock. Cost: above 75% utilization, a heavy tenant's queued writers are delayed one after another, by up to 100 ms each.

**Test.** `TestQueuedWritersMeetTheLogLimit` in `test/lifecycle`.
