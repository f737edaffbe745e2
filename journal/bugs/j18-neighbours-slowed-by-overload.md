# j18. Some loads slow a tenant's neighbours (open)

**Found by.** The overload scenarios.

**Symptom.** Seven [scenarios](../overload-scenarios.md) miss their limits for a quiet tenant's latency or lag, and so does `ShortRequests`. No neighbour gets an error in them.

**Cause.** There are several. One is that SQLite cannot be suspended inside an instruction, and only each tenant's long statements are bounded, not their sum on a node.

**Fix.** Only for the lasting delay beside a flood of short requests: a [queue](../admission-queue.md) lowered the median from 85–91 to 11–12 ms, but the p99 still misses its limit. Aborting the excess statements would refuse work that is now only slow, and the other scenarios need changes to scheduling.

**Test.** `TestLongInstructionsOfManyTenantsUseNoMoreThanTheCores` is expected to fail. It shows that one cause without timing; `make test-overload` measures all.
