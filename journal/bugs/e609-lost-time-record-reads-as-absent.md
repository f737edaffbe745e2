# e609. A damaged time record reads as absent

**Found by:** an independent tester.

**Symptom:** With one copy of a time record truncated and the other lost, an uncertain timestamp selected a later commit, and `verify` found nothing.

**Cause:** That state is also an interrupted creation of a register, and most tenants have no record.

**Fix:** A third copy under another prefix, the witness, is written after the register. A reader takes the ranges of both, which also undoes a rollback. Audits and `verify` rewrite a damaged record, and give the records of earlier releases their witness.

The loss of all three objects still read as absent. The owner now copies the ranges into the manifest, whose loss is never silent: after each of its writes, at each load, and in each audit. Readers and expiry merge them. An audit or `verify` names the lost key and rewrites the record. A flag would not do: the next writer of a range would create a new record and hide the loss.

A node of format 3 refuses to rewrite a manifest with an unknown field, so the copy needs format 4. Such a node [cannot start](n1752-format-3-node-serves-format-4.md) afterwards.

The cost: one more parallel GET for each timestamp, three GETs for each audit and each load of a tenant, and one PUT and one manifest write for each change of a record.

That copy followed the publication of the commits, and a sealer made none. Packs now omit a tenant until its manifest has the ranges. A sealer swaps the manifests that it has read while the epoch was still unsealed, so a successor meets its delayed write like one of the fenced owner.

The cost: three more parallel GETs for a timestamp without the owner. During a clock fault, packs wait for a manifest write too, an unwritable manifest holds its tenant's backup, and a seal takes up to 4 s longer.

**Still open:** The loss of every object of the record while the manifest has no copy. A seal, and an owner that must resolve a timestamp, go on without an unwritable manifest; a seal that waited would stop every tenant of the node for one key. A former owner cannot write the manifest, and an earlier release did not. For these two, the store then looks as it does without a clock fault. Ranges in the stream would close only the first two, need a new format, and were not built. Nor was a record for every tenant, whose loss would permanently refuse every timestamp of a tenant that never had a clock fault.

**Test:** `TestDestroyedTimeRecordStillRefusesItsTimestamps`, `TestLossOfATimeRecordAndItsWitnessSelectsNoOtherCommit`, `TestLossOfATimeRecordBeforeItsCopyInTheManifestSelectsNoOtherCommit`, `TestSealFollowsTheCopyOfItsRangesInTheManifest`. `TestLossOfATimeRecordThatASealerCouldNotCopySelectsNoOtherCommit` is expected to fail.
