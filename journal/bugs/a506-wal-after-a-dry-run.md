# a506. A cutover leaves the WAL of a stopped application

**Found by:** an independent tester.

**Symptom:** If the application stopped during a dry run or a refused cutover, its `-wal` remained, and corrupted a file that was renamed over the database.

**Cause:** The agent held the locks of an open connection through every step, so that a connection for each commit could not interrupt its audit. Nothing made up for the last close.

**Fix:** It takes them only once the application has closed its last connection and opened another. At the end of the attempt, or of the agent, a connection of its own checkpoints and removes the WAL.

**Status:** Open for an application that reconnects during the attempt, if its file is replaced before the attempt ends or the agent is killed. Without the locks its cutover could never end.

**Test:** `TestWALIsRetainedOnlyAfterAReconnectionAndUntilItsRelease` in `internal/sqlite/walreader`.
