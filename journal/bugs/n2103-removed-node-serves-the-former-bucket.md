# n2103. Removed nodes that resume after a bucket move take over the former bucket

**Found by:** an independent tester, as a way around the fix of [n1811](n1811-paused-node-serves-the-former-bucket.md).

**Symptom:** Two of four nodes were paused together and removed, and the others moved to a copy. Once resumed, the two took over the moved nodes' tenants, served old rows and acknowledged a write that the cluster never saw (O13, P6).

**Cause:** The check for a missed move used the node's record in memory, which shows no removal. Each node also revoked the other's removal at its first probe.

**Fix:** Both steps check for a missed move with the stored removal. The cost is one read of the node's record in each failover and revocation.

Two such nodes still served their own tenants for ever, since each is the other's replica. So a serving node now reads the latest move marker every 10 s, and at once after a pause of 2 s or a store outage (`control/cluster/move_watch.go`). It ends its epoch and waits if it is removed, or if the marker appeared during that interruption. Stopping for every marker was rejected: a rehearsal on a cloned disk would stop the original ([n2291](n2291-rehearsal-blocks-the-original.md)). The cost: one read every 10 s, and after a pause new requests wait for that read, for at most 1 s. With two of four processes paused, and removed or replaced, a write that was queued at one and all later ones were refused; before, all were acknowledged.

Two cases cannot be fixed. Nodes that are cut off from both the store and the others see a store outage with a partition, in which they must serve (P6). Replaced nodes that are cut off from the others alone see what the original sees in a rehearsal (O13). A request that was running when the pause began can still be acknowledged; a check in the commit path was not built.

**Test:** `TestRemovedNodesThatMayHaveMissedAMoveStayRemovedAndAbandonNoStream` and `move_watch_test.go` in `internal/control/cluster`. `TestRemovedNodeThatRunsOnAfterAMoveRefusesWrites` in `internal/server/node` is expected to fail while the node is cut off, and requires the refusal afterwards.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. `store promote` refuses while the stream of any node, removed or not, is unsealed. What remains after `accept-loss` or `cluster recover` is [assumption A4](../assumptions-a1-a4.md). `TestPromotionIsUndoneWhileARemovedNodeStillRuns`.
