# n1654. A stop interrupted scripts and long admin calls

**Found by:** an independent tester.

**Symptom:** After SIGTERM, a script of many short statements, a verification, a snapshot, a compaction and a move each failed with `unavailable` once `query_timeout` and 5 s had passed (O8).

**Cause:** The fix of [n1509](n1509-stop-interrupts-a-long-restore.md) listed five routes. Every other request still got the time of one statement.

**Fix:** SQL requests and those four calls get the 5 minutes of a transfer. Cost: a long script, a statement with a longer timeout, or a call that waits for the store can delay a stop that long.

**Test:** `TestStopWaitsForCallsThatTheQueryTimeoutDoesNotBound` in `internal/server/api`. `TestStopWaitsForAnExportOfSixMinutes` shows the case that is still open.
