# n1654. A stop interrupted scripts and long admin calls

**Found by:** an independent tester.

**Symptom:** After SIGTERM, a script of many short statements, a verification, a snapshot, a compaction and a move each failed with `unavailable` once `query_timeout` and 5 s had passed (O8).

**Cause:** The fix of [n1509](n1509-stop-interrupts-a-long-restore.md) listed five routes. Every other request still got the time of one statement.

**Fix:** The first fix gave SQL requests and those four calls the 5 minutes of a transfer, and so still interrupted a longer one. Now those 5 minutes restart whenever a call from before the signal completes some work (`progress.RecordWork`): a statement computes or succeeds, 64 KiB of a body are transferred, or a block of pages is read, checked or uploaded. A node that only forwards a call asks its target when the time is up. A move or a fork gets the other node's progress in its peer call.

Rejected: counting `progress.RecordStep`. The bytes of a failing upload are steps, and a snapshot repeats it without limit, so the stop would never end.

Cost: a slow client, or a statement with a long timeout, delays a stop for as long as it advances. So a second signal restores the fixed 5 minutes; it does not shorten them, because a wrapper may pass on a signal that the node has also received. The systemd unit waits an hour. A forwarded request has one more header. Waiting is no progress, also for a lock or for another call's verification, and a node of an earlier release reports none for a forwarded call.

**Test:** `running_calls_test.go` and `call_progress_test.go` in `internal/server/gateway`, and `TestRunningStatementRecordsWork` in `internal/sqlite/engine`.
