# n1654. A stop interrupted scripts and long admin calls

**Found by:** an independent tester.

**Symptom:** After SIGTERM, a script of many short statements, a verification, a snapshot, a compaction and a move each failed with `unavailable` once `query_timeout` and 5 s had passed (O8).

**Cause:** The fix of [n1509](n1509-stop-interrupts-a-long-restore.md) listed five routes. Every other request still got the time of one statement.

**Fix:** Open.
