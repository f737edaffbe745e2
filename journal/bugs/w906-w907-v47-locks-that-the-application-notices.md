# w906, w907, v47. The application notices the agent's locks

**Found by:** an independent tester (w906, w907), and a review of the manual (v47).

**Symptom:** Deferred transactions fail at once under the agent's write lock (w906). A passive checkpoint right after the first commit of a WAL copies nothing (w907). A paused agent lets the WAL grow (v47).

**Cause:** The agent always holds a lock that prevents either a restart or a checkpoint, and needs a moment without a commit to exchange them.

**Fix:** Only growth since the first restart that the agent prevented counts towards `--write-lock-wal-bytes`. A WAL that a long read has grown restarts without the lock.

**Status:** Open for a writer that leaves no such moment, and for w907 and v47. Without the locks a late agent would miss commits. Holding a reader slot on an idle file instead of slot 0 would stall `TRUNCATE`, which no event announces. The refusal of writes at a full spool, and the state after an interrupted cutover, are what F4 and F7 promise.

**Tests:** `TestWALThatAReaderHasGrownNeedsNoWriteLock`, and three in `known_issues_test.go` that are expected to fail, in `test/agent`.
