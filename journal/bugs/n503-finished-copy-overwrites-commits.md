# n503. Finishing a copy of the bucket overwrites later commits

**Found by:** an independent tester.

**Symptom:** A parallel copy had every stop marker, but lacked one tenant's segments. Its owner refused it and the other two nodes served. The operator finished the copy, which overwrote their new epochs, and then no node started. A copy that lacked only the names was accepted by all, with the same end.

**Cause:** Each node decided alone. The [stop marker](e201-interrupted-bucket-copy.md) made them agree only for a copy in key order after a clean stop.

**Fix:** At a new `store_url` a node joins only once every node that is neither removed nor failed over has accepted the store, or a node that had something to compare has joined there (`server/node/store_move.go`, `control/cluster/store_move.go`). Probes carry that state. An owner now also checks its tenants' names and uncompacted packs.

A refusal object in the copy was rejected: the other nodes may start first. So was waiting at every start, since one dead machine would then block a restart.

The cost: a move waits for its slowest node, and a machine that is lost during it must be started on an empty disk. A change of the endpoint's name in turn does not wait. One HEAD for each uncompacted pack, at the first start on a new URL.

No check can stop a copy tool from overwriting a store that every node has accepted, as nodes on empty disks always do. That is the store destroying objects, the limit of P1. In a run, running nodes repaired it and kept every row; stopped ones refused the store and kept their files.

**Test:** `TestNoNodeWorksOnACopyThatAnotherRefuses`, `TestOwnerRefusesACopyThatLacksAnUncompactedPack` and `TestOwnerRefusesACopyThatLacksAnyPartOfItsTenant` in `internal/server/node`.
