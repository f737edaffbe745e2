# t251. A killed checkpoint starts a needless resync

**Found by:** `TestCaptureMatchesEveryCommit`, twice, on a busy machine.

**Symptom:** A short period was listed as uncaptured, with the cause "the database file was overwritten". No commit was missing.

**Cause:** The agent had read the checkpoint's start in the wal-index before its first write. The process was then killed, so no further progress explained its writes. After a recovery, a killed checkpoint shows no progress at all.

**Fix:** The progress of a checkpoint is used up only once it has ended. While the wal-index shows an unfinished one, a write without a foreign descriptor causes an audit. Writers that were killed in commits and checkpoints caused 28 resyncs in 794 kills with only the first change, and none in 4,206 with both.

**Cost:** One more test of a lock for each checkpoint.

**Test:** `TestKilledCheckpointIsNoOverwrite` in `sqlite/walreader`.
