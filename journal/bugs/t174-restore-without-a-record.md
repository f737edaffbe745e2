# t174. A restore without a record counts as a commit

**Found by:** an independent tester.

**Symptom:** `discarded_commit_count` is too high, or too low, for a point whose history has such a restore. The restore itself is right.

**Cause:** A manifest has 64 records, and none from before format 5. A restore with neither a key nor an undo generation, as on a shared fork, is recorded only after its reply.

**Fix:** A restore's own summary has its parent txid, and compaction folds every summary into the manifest's [lineage](../marks.md#counting-discarded-commits). A count that needs a txid outside it is null, with the reason.

**Test:** `TestDiscardedCommitCountIsTheDifferenceOfTwoCommitSetsOrUnknown` in `internal/format/manifest`; `TestResetIsNotCountedAsACommitAfterItsOwnerDies` and `TestDiscardedCommitCountIsExactOrUnknownAfterManyRestores` in `test/lifecycle`; `TestRestoreThatOnlyMirroredPacksHaveIsNotCountedAsACommitAfterARecovery` in `test/mirror`.
