# s182. A stop interrupts a call that waits for other work

**Found by:** a review of the fix of [n1654](n1654-stop-interrupts-long-requests.md).

**Symptom:** A move or verification that is queued behind other work is interrupted 5 minutes after SIGTERM (O8). It was not run on real processes.

**Cause:** A stop sees only the progress of the calls that it awaits, not that of a background job or a later call for which they wait.

**Fix:** [One `shutdown_timeout`](../shutdown-timeout.md) bounds every call, and O8 says so.

**Test:** `TestShutdownTimeoutBoundsEveryCall` and `TestStopWaitsForAnAdminCallBeyondTheQueryTimeout` in `internal/server/gateway`.
