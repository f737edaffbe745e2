# n1799. An idle tenant outgrew its memory limit

**Found by:** an independent tester, as an intermittent test.

**Symptom.** In 3 of 60 runs, the backup of an idle tenant measured more than 8 KiB of heap.

**Cause.** Its state had grown until the variation between runs reached the limit.

**Fix.** The planner keeps cancel functions only while jobs run. In 80 runs the heap was then 7,553 to 7,937 bytes; in 40 runs before, 7,891 to 8,260. Cost: an allocation when an idle tenant starts a job.

That left 250 bytes, so the planner now also keeps only the last run time of a job that is neither active, requested nor failing. In 40 runs each, the heap fell from between 7,619 and 7,979 bytes to between 7,263 and 7,686.

**Test.** `TestIdleTenantsUseNoGoroutineAndWriteOnlyForVerification`, unchanged.
