# e122. A node whose disk hangs keeps its tenants

**Found by:** an independent tester.

**Symptom:** With the owner's file system frozen, requests hung, nothing failed over, and `/healthz` was `ok`.

**Cause:** Failover followed only silence, and heartbeats need no disk.

**Fix:** Each node monitors its own faults (`server/node/faults.go`), because to its peers a faulty node looks like a busy one. On a fault it stops its log leader, which does not wait for the disk, and answers probes with `failed`. Its replicas then seal and abandon the stream at once. If it can still seal its log, it abandons the stream itself, so that no new epoch cancels the failover. Calls that wait for a failed node end, which also frees a failover whose claimer has a hung disk.

A disk hangs if the log has unsynced frames and has not advanced for 20 checks, one a second, or if the sync probe takes that long while the log does not advance. Checks are counted, so a paused process accumulates none. The node acts only while it reads the store and two other nodes are healthy. So a store outage, or a fault that all nodes share, ends no epoch.

The tenant was writable elsewhere after 24 s. The costs: an fsync every 2 s instead of every 10 s, and a failover after any fsync of over 20 s. The probe's new fields are hints that earlier releases ignore.

**Test:** `TestNodeWhoseDiskHangsLosesItsTenants` and `TestFailoverLeavesAClaimerWhoseDiskHangs` in `test/lifecycle`. For the other direction, `TestNodeWithASlowDiskKeepsItsTenants` and `TestNodeWithADiskFaultKeepsServingWhileNoOtherCan`.
