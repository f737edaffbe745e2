# n1301. A node that missed a bucket move serves the former bucket

**Found by:** an independent tester.

**Symptom:** Two of five nodes were down during a move, and returned with their old `store_url`. They took over every tenant in the former bucket, served old rows and acknowledged writes that the cluster never saw (O13, P6). With `log_replicas: 0` one node sufficed.

**Cause:** Since the fix of [n502](n502-copy-blocks-restart.md), a starting node ignored every peer whose `store_url` had changed, even one that had completed the move. One run of `ad6a748` failed too, perhaps because the node had recorded no peers yet.

**Fix:** A data directory keeps its location ids across a move, and presents them once it has joined at the new URL. The returning node then waits, as for any former peer on another store.

While the moved cluster is down, the former bucket is the only evidence. A move needs the consent of every node that is neither removed nor failed over. So a node that is one of the two waits, before it registers or begins a stream, until a node that is neither answers on its store (`control/cluster/missed_move.go`). An answer from any recorded peer would not do, since two absent nodes answer each other. The cost: one more index read at each start and fence, and such a node waits if it starts before all the others. It does not wait for a single silent node, which may be a lost machine.

That left two cases: only one of the former nodes has moved, or an empty disk gave the consent under the absent node's id. So each node now writes a marker to the former bucket before it serves the copy, if its stream there still ends with its clean stop (`move_marker.go`). A node that finds markers, and none of its own, waits. A rehearsal on cloned disks of a stopped cluster writes them too, so the first marked node that starts on the original deletes them all. The cost: one listing at each start and fence, up to 3 s at the first start after a move, and after such a rehearsal the other original nodes wait for one of the cloned ones.

No fix exists if the moved nodes cannot write to the former bucket. The absent node's disk, that bucket and the network are then exactly as after a stop in which the other machine was lost, when it must serve without an operator (O7). Refusing such a move would rule out leaving a store that is gone or has other credentials (O14).

**Test:** `missed_move_test.go` and `move_marker_test.go` in `internal/server/node`. `TestNodeWaitsAfterAMoveThatLeftNoEvidence`, whose nodes cannot reach the former bucket, is expected to fail.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. A move commits by retiring the former bucket, so it cannot happen without leaving that evidence. `TestNodeThatMissedAPromotionRefusesTheFormerBucketAndJoinsTheNewOne`. A bucket that an earlier release left without a marker has no evidence, and gains an active record if a node starts on it.
