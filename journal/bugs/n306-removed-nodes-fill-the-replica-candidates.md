# n306. Removed nodes fill the replica candidates

**Found by:** an independent tester.

**Symptom:** After 90 nodes had been added and removed, live nodes had one replica or never became ready.

**Cause:** Removed nodes counted among the 36 candidates and the 12 neighbors.

**Fix:** Candidates, neighbors and placement leave them out, and a starting node reads records until it has its live neighbors. Supervision stops probing a removed node once its stream is abandoned.

**Test:** `TestRemovedNodesAreNoNeighborsOrReplicaCandidates` in `internal/control/cluster`.
