# w707. The agent's reader slot blocked a checkpoint for its whole timeout

**Found by:** an independent tester.

**Symptom:** After four concurrent readers, `wal_checkpoint(TRUNCATE)` held the write lock for its busy timeout, and failed.

**Cause:** The agent waited in slot 1 for a better slot, which the checkpoint resets only after slot 1.

**Fix:** While a checkpoint runs, the agent leaves an outdated mark for the last slot, and from there takes one that was reset. It polls a file for as long as its mark is outdated.

**Cost:** Such a file is polled although it is idle, until its next checkpoint.

**Test:** `TestUsedReadMarksDoNotBlockACheckpoint` in `sqlite/walreader`.
