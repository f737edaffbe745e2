# w604. A fork's limits do not reach its own forks

**Found by.** An independent tester.

**Symptom.** `block_writes` and `max_size_bytes` on a fork did not reach the forks that owner tokens had made of it.

**Cause.** One field said both whose quota counts a fork and whose limits it follows.

**Fix.** A fork takes each limit from the nearest source that has its own value, along the origins in the manifests. A changed tenant finds its descendants in the slots of their quota. Asking only the direct source was rejected, since that may be deleted, and so was a listing of forks, which may be stale.

**Cost.** A change on a fork reads the manifest of every fork in its quota. A fork of a fork reads its sources' manifests in the background. A fork that was made before format 6 keeps its flags, which cannot be told from an operator's choice.

**Tests.** `TestLimitsOfAnAdministratorsForkReachItsOwnForks`, `TestForkFollowsTheNearestSourceWithItsOwnLimit`.
