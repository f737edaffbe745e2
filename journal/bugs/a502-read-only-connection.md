# a502. A read-only connection stops the backup

**Found by:** an independent tester.

**Symptom:** While a reader without write permission stayed connected, the agent refused the file as one with a hidden WAL, and captured no commit of short-lived writers.

**Cause:** Such a reader locks the database file but has a private wal-index, so it takes no liveness lock. The agent took every lock without a live index for a hidden writer.

**Fix:** Beside a visible WAL, a read lease on the database file proves that no process can write it by any path. The WAL is then read as a recovery would, and the watermark advances.

**Cost:** An open that coincides with the lease waits between two system calls of the agent. The result is kept until the next open, so an idle file takes no lease.

**Status:** Open where the lease proves nothing: a process has the file open for writing without using the `-shm`, or the agent does not own the file. The refusal names the remedy.

**Tests:** `read_only_connection_test.go` in `internal/sqlite/walreader`.
