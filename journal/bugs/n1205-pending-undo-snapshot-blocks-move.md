# n1205. A pending undo snapshot kept a tenant on a node without space

**Found by:** an independent tester, who checked the fix of n753.

**Symptom:** The undo snapshot of an in-place restore met a damaged byte, and the node had no space for a rebuild. Every request got `backlog_full`, and so did every move, the operator's too (C8, O7).

**Cause:** A move waits for a pending undo snapshot. That snapshot needs the database, whose rebuild was refused.

**Fix:** A move goes on if that wait fails for lack of disk space and the database is not open. The next owner supersedes the snapshot, as after a failover. Cost: the undo point then depends on the earlier history, which the restore has read before it began.

**Test:** `TestPendingUndoSnapshotDoesNotBlockTheMoveOfADatabaseThatLacksSpace` in `test/lifecycle`.
