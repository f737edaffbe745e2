# n1811. Nodes that were paused during a bucket move serve the former bucket

**Found by:** an independent tester, as a way around the fix of [n1301](n1301-absent-node-serves-the-former-bucket.md).

**Symptom:** Two of four nodes were paused and failed over, and the others moved to a copy. Once resumed, the two served old rows and acknowledged a write that the cluster never saw (O13, P6), whether the moved nodes ran or not.

**Cause:** They waited for the moved nodes, but still watched those nodes' logs as replicas. They abandoned the streams in the former bucket, which left no node to wait for.

**Fix:** A node runs the check for a missed move before it abandons another node's stream. The cost is one read of its own index in each failover.

**Test:** `TestNodeThatMayHaveMissedAMoveAbandonsNoStream` in `internal/control/cluster`.
