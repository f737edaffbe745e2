# w504. A connection without a statement cost the txids of a busy file

**Found by:** an independent tester.

**Symptom:** Beside connections that only set a pragma, a quarter of the commits had no txid.

**Cause:** Such a connection has the events of `dd`. If a checkpoint had copied two unread commits, the agent resynced, which gave up the half second of commits that had waited.

**Fix:** The file is compared with the last checkpointed commit. If it is equal, only the checkpointed commits share a txid, with a listed period. In one run of the tester's case on a loaded machine, 242 of 18,193 commits lacked a txid, and 1.2 of 30 s were listed.

**Status:** Open for those commits. Had `dd` changed a page that the second one replaces, events and content would be the same, and the first one's state would never have existed. Blocking checkpoints while such a descriptor is open would harm the application, and not cover an open during a checkpoint. The order of writes to the WAL and the file does not help, since a busy writer checkpoints after each commit until the WAL restarts.

**Tests:** `TestCommitsThatACheckpointPassedBesideAClosedDescriptorAreMerged` in `sqlite/walreader` and, expected to fail, `TestCommitsBesideAConnectionWithoutAStatementKeepTheirTxids` in `test/agent`.
