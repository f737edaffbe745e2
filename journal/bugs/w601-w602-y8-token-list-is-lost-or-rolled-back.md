# w601, w602, y8. The token list is lost or rolled back

**Found by.** An independent tester.

**Symptom.** After the bucket was emptied under running nodes, every agent and staff token counted as revoked. After a rollback, a revoked token worked again. One lost copy stayed lost.

**Cause.** A node took whatever it read, and an absent list for an empty one.

**Fix.** `tokenlist.Registry` keeps the highest revision that the node has seen, answers from it, and rewrites the store. The rewrite keeps that revision, so a node that has missed a change never outranks one that has seen it. A node also remembers the ids that it has seen removed, since a node that has just started may continue a rolled-back list. Before its first change, such a node asks the others to read.

**Cost.** The creation of an agent token notifies every node, as that of a staff token did. A node that has seen a list reads it each minute, even if it is empty. A node that starts after a rollback accepts the earlier list until another rewrites it, within a minute, and a mirror copies both changes.

**Tests.** `TestNodeUndoesALossOrRollbackOfTheList`, `TestRevocationOutlastsChangesToARolledBackList`, `TestReadRepairsOneLostCopy`.
