# n1301. A node that missed a bucket move serves the former bucket

**Found by:** an independent tester.

**Symptom:** Two of five nodes were down during a move, and returned with their old `store_url`. They took over every tenant in the former bucket, served old rows and acknowledged writes that the cluster never saw (O13, P6). With `log_replicas: 0` one node sufficed.

**Cause:** Since the fix of [n502](n502-copy-blocks-restart.md), a starting node ignored every peer whose `store_url` had changed, even one that had completed the move. One run of `ad6a748` failed too, perhaps because the node had recorded no peers yet.

**Fix:** A data directory keeps its location ids across a move, and presents them once it has joined at the new URL. The returning node then waits, as for any former peer on another store. No cost. Still open: if it starts while the whole cluster is down, nothing stops it, and it then blocks the others until it is stopped.

**Test:** `TestNodeThatMissedAMoveWaitsAtTheFormerStoreURL` in `internal/server/node`. `TestNodeThatMissedAMoveWaitsWhileTheMovedClusterIsDown` is expected to fail.
