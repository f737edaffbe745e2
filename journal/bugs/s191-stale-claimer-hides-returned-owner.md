# s191. A stale claimer hides a tenant that has moved back to its failed owner

**Found by:** a developer, in one failure of `TestReplayToTheHeadRetiresACheckpointThatTheBackupLacks`.

**Symptom:** A tenant failed over, its former owner restarted, and the tenant was moved back within 10 s. The move returned `outcome_unknown`, because for 5 s the entry node found "no reachable owner".

**Cause:** A lookup prefers the recent claimer to the manifest's node while that node has left a probe unanswered. It returned the claimer without a new probe, so no retry noticed that the node was back.

**Fix:** Such a lookup starts a probe in the background, and the retry of the misrouted request uses its result. The cost: at most one shared probe per 50 ms while lookups use a claimer.

**Test:** `TestRouteFollowsATenantBackToANodeThatHasFailedOver` in `internal/control/cluster`.
