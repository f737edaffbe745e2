# e604. A rolled-back index hid a replica that had rejoined

**Found by:** an independent tester

**Symptom.** A replica left and rejoined between two packs. The owner was lost and its index was put back to the version that had removed the replica. The recovery did not ask it, and acknowledged commits vanished.

**Cause.** A recovery counts a node of the last pack only if the index or a later pack omits it. The version that removed the node still stated its offset, and no pack had omitted it.

**Fix.** A stored index states no offset of a known replica that it does not list, and no pack names a replica once its removal has begun. The second rule keeps a recovery from waiting for a node that has left. Earlier releases read the result in the same way.

**Test.** `TestRolledBackIndexHidesNoReplicaThatHasRejoined` in `internal/log/stream`.
