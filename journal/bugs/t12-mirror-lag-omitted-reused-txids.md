# t12. The mirror's lag omitted commits with reused txids

**Found by:** a check of the belief that a tenant's commits wait for a regular compaction after an accepted loss. That was wrong: the gap makes the former tail's compaction due at once, and later pieces continue its result. `TestCommitsAfterAnAcceptedLossAreMirroredBeforeTheirCompaction` passes without a change.

**Symptom:** After a rollback of the source that left the compacted txid unchanged, the tenant's new commits did not restore from the mirror until their compaction, and the lag stayed at 10 s.

**Cause:** A round counted as complete once it had copied the pieces, although they did not continue the mirrored state.

**Fix:** If a tenant's last run repeats a txid of an earlier one, the round reads the mirrored tail, and the stream's lag grows until that reaches the run. A first version checked every tenant with two runs, and so warned after ordinary moves.

**Test:** `TestUncompactedTxidsThatARollbackReusesAreNotMixedAndStayInABranch`.
