# n603. The packs of a reopened stream were checked only once

**Found by:** an independent tester

**Symptom.** The owner restarted. Later a pack of its earlier epoch was lost, and it returned at once with a new disk. The tenant failed with `object_missing`, while both replicas had the frames (B8, P6).

**Cause.** After one check, a sealed copy read its packs again only if the stream was abandoned. It assumed that an owner that reopens its stream has the databases.

**Fix.** A sealed copy checks its pieces after each fence of a later epoch, and otherwise every three minutes. It also stays for the pieces that the owner's compaction has skipped. Cost: usually one more read of the uncompacted packs after a restart.

**Test.** `TestReplicasReplaceAPackOfAnEarlierEpochOfAReopenedStream` in `test/lifecycle`.
