# s220. An owner proposes a learner whose disk it knows to be replaced

**Found by:** a reviewer, as a lead in the fix of [n2294](n2294-replaced-disk-ends-a-later-epoch.md). It was reproduced on the protocol's state machine, not on processes.

**Symptom:** A learner that held a copy from before format 4 caught up, and returned on an empty disk within one tick. The owner proposed it as a member, and fenced itself at its next status. In a store outage that stops the tenants (P6). No commit is lost: the replacement acknowledges nothing, and a recovery does not take its empty disk for a copy.

**Cause:** The owner ignores the replacement, and so kept the former process's progress. A replacement after the upgrade resets that progress.

**Fix:** A replaced learner is never ready. It has no cost.

**Test:** `TestLeaderDoesNotProposeALearnerWhoseDiskWasReplaced` in `internal/log/replication/protocol`.
