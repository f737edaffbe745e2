# a601, a602, a603. The commits that a recovery keeps are outside the tenant

**Found by:** an independent tester.

**Symptom:** After `cluster recover --accept-loss`, a move dropped the commits behind the unusable object, so its return restored nothing (a601). No tenant with a mirrored uncompacted commit could be purged (a602). The dry run of a move exited with 5 for the accepted object, and `verify` did not change that (a603).

**Cause:** The recovery left those commits and their index in `mirror-streams/`, which nothing copies, and kept that whole prefix. The check of a target took an object of the former manifest for new damage, although no owner marks the objects of a branch.

**Fix:** The recovery compacts the readable commits into segments of the tenant's branch, which also locates the unreadable ones, and deletes the rest of `mirror-streams/`. The branch stays as long as its gap can be filled. An object that only an inherited branch has is known damage, as it already was in the move itself.

**Cost:** A recovery that accepts a loss writes the tail of each shortened tenant once. The branch is one object, whereas the index had two copies. `store repair` still exits with 5 for the accepted object, as for every loss that it cannot repair.

**Still open (a602):** A corrupt or unreadable object stays in `mirror-streams/`, and the purge of a tenant in it fails until it is deleted. `TestPurgeSucceedsAfterARecoveryHasAcceptedACorruptMirroredObject` expects that failure for a corrupt one.

**Tests:** `TestCommitsBehindAnUnusableObjectSurviveAMoveAndAMirror`, `TestRecoveryKeepsOnlyTheMirroredObjectsThatItCannotRead`.
