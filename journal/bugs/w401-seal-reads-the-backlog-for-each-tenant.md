# w401. A seal reads the backlog once for each tenant

**Found by:** an independent tester.

**Symptom:** After a crash during a store outage, no tenant of the node was served while each replica read the unpublished log hundreds of times.

**Cause:** A tenant whose backlog does not fit into the seal gets a segment of its own. Its upload decoded every frame between the tenant's first and last entry, and discarded those of other tenants. The writer did the same at the end of an outage without a crash.

**Fix:** The scan that builds the seal notes each tenant's extents, and an upload reads only those. A read request states its size, which an earlier release ignores, and goes to the node's own copy first. Small uploads of a seal run 64 at a time instead of 6, within the same memory.

| Option | Why not |
|-|-|
| One pass that feeds all uploads at once | Each upload holds a block and an encoder, so memory grows with the tenants. |
| One pass for each group of tenants that fits in memory | Still quadratic: 128 passes for 8 GiB. |
| One segment for each tenant and window of the log | 320,000 PUTs for 2,500 tenants and 8 GiB. |
| Sorting the backlog into a temporary file | It needs the backlog's size in free space, on a disk that the outage has filled. |

**Measured:** 300 tenants and 306 MB, on 32 cores, three alternating runs each.

| | `dbd7b3a6` | With the fix |
|-|-|-|
| Reads of the backlog, by all nodes | 545 to 579 | 5 to 6 |
| First read of a tenant after the crash | 19 to 21 s | 6 s |

**Cost:** A few bytes of memory for each waiting record that lies over 4 KiB from its tenant's previous one, and one read for it.

**Tests:** `TestSealReadsTheBacklogOfManyTenantsAFewTimes`, `TestWriterReadsTheBacklogOfManyTenantsAFewTimes` and `TestSealUploadsTheSmallBacklogsOfManyTenantsConcurrently`.

**Open:** Both replicas still upload the backlog, and every tenant waits for the whole seal (v41). 2,500 tenants with 4 GB are not measured.
