# w512. Missed commits lay before their uncaptured period

**Found by:** an independent tester.

**Symptom:** After a pause of the agent, the times of missed commits gave `timestamp_uncertain` with wrong candidates.

**Cause:** The last readable commit had the time at which the pause ended, and the period of the resync began after it.

**Fix:** The period of a resync also covers each period of uncertain times that follows its `NotBefore`.

**Cost:** None. After a stall of under a second the period can still start that much late; those times have already resolved, as F2 allows.

**Test:** `TestUncapturedPeriodHasTheCommitsThatAPausedAgentMissed` in `test/agent`.
