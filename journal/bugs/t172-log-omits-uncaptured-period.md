# t172. A search by time omits what the agent missed

**Found by:** an independent tester.

**Symptom:** A table was dropped while the agent was down. `tenant log` for those seconds answered that no commit matches.

**Cause:** A resync, and a commit that a paused agent finds, have the time of their discovery.

**Fix:** A time range is widened to each such period that it overlaps. A resync has the `origin` `resync`.

**Test:** `TestCommitLogByTimeHasTheCommitsThatTheAgentFoundLater` in `test/lifecycle`.
