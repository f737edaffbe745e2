# e202. A drain succeeded with the only copy of another log

**Found by:** an independent tester

**Symptom.** A node held the only copy of another node's unpublished commits. Its drain succeeded, its disk was erased, and the commits were lost.

**Cause.** `LeaveMemberSets` only logged a warning at its timeout, and also released a sole member, which went on acknowledging commits.

**Fix.** `CheckDiskIsRedundant` ends each drain. It waits until the store has the frames of every replica copy, and fails with `conflict` if a silent owner leaves some unpublished, or if a working owner keeps the node as a member because other nodes are down. An owner that loses its other members still takes a drained node back, so that commits continue. A drained node therefore freezes its copies when it stops, and exits with an error unless their frames are published. Cost: with one of three nodes down, a drain moves the tenants and then fails. A first version refused every member. It made the drain of one of two nodes, or of all but one, impossible, so those rely on the check at the stop.

**Test.** `test/lifecycle/drained_replica_test.go`.
