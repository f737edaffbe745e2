# a501. A WAL that the agent retained corrupts a replaced file

**Found by:** an independent tester, before any release had the retention.

**Symptom:** After the application's last close its `-wal` remained. A copy of the file lacked commits, and a backup that was renamed over the file became malformed.

**Cause:** To let a [restarted copy](v39-v6-connection-for-each-commit.md) end, the agent held the locks of an open connection. They disable the checkpoint at the last close, and SQLite applies a WAL to whatever file has its name.

**Fix:** The retention is removed. No timeout makes it safe: a rename can follow the close at once, and a killed or paused agent removes nothing. Only a cutover, which an operator requests, takes those locks.

**Cost:** v39 is open again.

**Test:** `TestInterruptedCopyLeavesNoWALAfterTheLastClose` in `test/agent`.
