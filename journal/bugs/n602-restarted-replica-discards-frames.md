# n602. A restarted replica discarded its uncompacted frames

**Found by:** an independent tester

**Symptom.** Both replicas were restarted in turn while the owner committed. Then an uncompacted pack and the owner's machine were lost, and the claim failed with `object_missing` (B8, P6).

**Cause.** A copy that ended below the released offset was deleted and started again there. A node that left the members also stopped keeping released frames.

**Fix.** A copy that starts again keeps its earlier log beside the new one until the owner reports it compacted. The owner tells a former member that offset too. So each commit stays on the two disks that acknowledged it. Backfilling from the compacted offset was rejected: a returning sole replica could not acknowledge until it had up to `max_log_bytes`. Cost: a former member uses that disk space for up to one compaction interval, and notices a seal only at its next index read.

**Test.** `TestRestartedReplicasKeepTheirUncompactedFrames` and `TestRestartedReplicaDiscardsItsEarlierFramesAfterCompaction` in `test/lifecycle`.
