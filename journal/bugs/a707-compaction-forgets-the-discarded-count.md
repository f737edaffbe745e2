# a707. The compaction of a bulk commit loses the count of discarded commits

**Found by:** an independent tester.

**Symptom:** Once a bulk commit is compacted, a restore across it reports `discarded_commit_count: null`, with a reason that does not apply. The restore is exact.

**Cause:** `Compactor.writeBatch` moves a bulk segment by reference, so none of its records reaches the lineage. The next `Lineage.AdvanceTo` resets that.

**Status:** Open. A fix must add the final record of each transaction on that path, without a second read of the segment.

**Tests:** `restore_bulk_count_test.go` in `test/lifecycle` is expected to fail.
