# w503, w511, w515, w603, w704, w902. No visible commit was taken for no commit

**Found by:** independent testers.

**Symptom:** Commits were missing from txids and times, with no listed period, and a cutover wrote its fence over them or left both sides writable. The application used an exclusive connection or a new `-shm` after an exit without a close (w503, w511), a persistent WAL that is emptied (w515), a hard link or a single-file mount (w603, w902), or a VFS without locks (w704).

**Cause:** The reader trusted a wal-index that no process used, a commit counter that a recovery had reset, the absence of a WAL, and a free lock range.

**Fix:** [One table of states](../../docs/internals/capture.md#visibility) says what proves that every writer is visible. [The design](../visible-writers.md) has the rejected options.

**Cost:** One lock test in each refresh, and a lock test and a read of events for each closed file in each heartbeat. Neither was timed. A cutover of a file with an unused WAL needs the agent to own that WAL.

**Open part of w902:** A connection with a hidden WAL that ends without a close leaves nothing beside the followed path, and has the events of a connection without a statement. Its commits are found when a later connection checkpoints them, and the listed period starts too late.

**Tests:** `visibility_test.go` in `sqlite/walreader`, and `TestRandomApplicationsGiveOnlyStatesOfTheFile` in `test/agent`.
