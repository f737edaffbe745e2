# e202. A drain succeeded with the only copy of another log

**Found by:** an independent tester

**Symptom.** A node held the only copy of another node's unpublished commits. Its drain succeeded, its disk was erased, and the commits were lost.

**Cause.** `LeaveMemberSets` only logged a warning at its timeout, and also released a sole member, which went on acknowledging commits.

**Fix.** `CheckDiskIsRedundant` ends each drain. It waits until the store has the frames of every replica copy, and fails with `conflict` if a silent owner leaves some unpublished, or if a working owner keeps the node as a member. An owner that loses its other members still takes a drained node back, so that commits continue. A drained node therefore freezes its copies when it stops, and exits with an error unless their frames are published. Cost: with one of three nodes down, a drain moves the tenants and then fails. So does the drain of one of two nodes, or of all but one; exit code 0 of the stop then shows that the disk may be erased. An earlier version excepted those clusters, but their drained disk went on receiving unpublished commits, against O9. Acknowledging such commits only after their publication was rejected: they would stop in a store outage. `TestDrainAvoidsATargetThatHasJustBegunToDrain` drains three of four nodes, and now accepts this one conflict.

**Test.** `test/lifecycle/drained_replica_test.go`.
