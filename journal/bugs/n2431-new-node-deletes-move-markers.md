# n2431. A new node serves the former bucket after a move

**Found by:** an independent tester, as a way around the fix of [n2293](n2293-move-marker-is-missed.md).

**Symptom:** After a bucket move with `log_replicas: 0`, a node with a new id started with the former `store_url`. It took over the tenants there and served old rows (O13, P6), even while the moved cluster ran. A node that had missed the move then served them too.

**Cause:** A node without a binding and a record counted as a decision to use the bucket again, and deleted the markers.

**Fix:** It waits like any other node without a marker. The cost: a former bucket, a copy of one, or the original after a rehearsal on cloned disks accepts new ids only once a marked id has started on it. An empty disk under a marked id still ends the markers, since that is the documented way to use the bucket again.

**Test:** `TestNewNodeWaitsOnTheFormerStoreAndKeepsTheMoveMarkers` in `internal/server/node`.
