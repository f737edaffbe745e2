# n751. A node whose file system has no inodes refuses every write

**Found by:** an independent tester.

**Symptom:** Another process used up the inodes of the owner's file system. Every write got `backlog_full`, nothing failed over, and `/healthz` was `ok` (P6, O7, O18).

**Cause:** A log that cannot get its next file refuses appends, so it has no waiting frames for the fault monitor to see. The file system still reported free bytes, so neither backpressure nor rebalancing saw a shortage.

**Fix:** A log that has lacked its next file for 20 checks is a fault for the [fault monitor](e122-hung-disk-keeps-its-tenants.md). That also covers a quota, `EIO` and wrong permissions of the log's directory. Two causes are left out, because a tenant's load can produce them: a lack of descriptors, and a disk that reports that it is full. The cost: a quota that `statfs` does not show now moves all tenants of the node, where they kept serving reads before.

**Test:** `TestNodeWhoseLogGetsNoFileLosesItsTenants` and, for the other direction, `TestNodeWhoseLogLacksDescriptorsOrReportedSpaceKeepsItsTenants` in `test/lifecycle`.
