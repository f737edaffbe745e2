# n2103. Removed nodes that resume after a bucket move take over the former bucket

**Found by:** an independent tester, as a way around the fix of [n1811](n1811-paused-node-serves-the-former-bucket.md).

**Symptom:** Two of four nodes were paused together and removed, and the others moved to a copy. Once resumed, the two took over the moved nodes' tenants, served old rows and acknowledged a write that the cluster never saw (O13, P6).

**Cause:** The check for a missed move used the node's record in memory, which shows no removal. Each node also revoked the other's removal at its first probe.

**Fix:** Both steps check for a missed move with the stored removal. The cost is one read of the node's record in each failover and revocation.

One case stays open: two such nodes still serve their own tenants that never failed over. Each is the other's replica, so they need no store to answer, and cannot tell the move from a store outage with a partition, in which they must serve (P6). A periodic read of the markers would shorten that time, but was not built.

**Test:** `TestRemovedNodesThatMayHaveMissedAMoveStayRemovedAndAbandonNoStream` in `internal/control/cluster`. `TestRemovedNodeThatRunsOnAfterAMoveRefusesWrites` in `internal/server/node` is expected to fail.
