# n2582. A stop interrupts some calls that make progress

**Found by:** an independent reviewer, who compared the manual with the promises of the third release. The manual had added these bounds as limits.

**Symptom:** SIGTERM is to finish requests (O8). It interrupts a creation, a sync or a node operation after `query_timeout` and 2 s, and a tenant token's SQL request or transfer after 30 minutes. It was not run on real processes.

**Cause:** The fix of [n1654](n1654-stop-interrupts-long-requests.md) tracks the progress of SQL requests and transfers only. That of [s181](s181-tenant-token-delays-a-stop.md) bounds the calls whose pace a tenant chooses.

**Fix:** [One `shutdown_timeout`](../shutdown-timeout.md) bounds every call, and O8 says so.

**Test:** `TestShutdownTimeoutBoundsEveryCall` and `TestStopWaitsForAnAdminCallBeyondTheQueryTimeout` in `internal/server/gateway`.
