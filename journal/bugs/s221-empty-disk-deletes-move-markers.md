# s221. An empty disk under a moved node's id serves the former bucket

**Found by:** a reviewer, as the exception that [n2431](n2431-new-node-deletes-move-markers.md) had kept.

**Symptom:** After a bucket move, a moved node started with an empty disk and the former `store_url`. It deleted the move markers, served old rows and acknowledged writes that the cluster never saw (O13, P6). Nodes that had missed the move then did the same.

**Cause:** A start under a marked id counted as a decision to use the bucket again. A disk replacement from an outdated configuration looks the same.

**Fix:** A node ends the markers only if it has a store binding. The disk of a node that has really moved is ahead of the former bucket, and is refused earlier. The cost: to use a marked bucket without any marked node's disk, an operator deletes `store-moves/`, which the error says. That includes the original after a rehearsal on cloned disks ([n2291](n2291-rehearsal-blocks-the-original.md)).

**Test:** `TestEmptyDiskOfAMovedNodeWaitsOnTheFormerStoreAndKeepsTheMoveMarkers` in `internal/server/node`.
