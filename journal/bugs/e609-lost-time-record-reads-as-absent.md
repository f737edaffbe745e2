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

**Closed** in format 5: ranges are in the stream until the manifest has them, and no time record is written. See [A seal depends only on its stream](../seal-depends-only-on-its-stream.md).

**Test:** `TestRangesReachTheManifestWithoutATimeRecord`, `TestUnwritableManifestDuringARecoverySelectsNoOtherCommit`, `TestRangeOnlyInATimeRecordOfFormat4ReachesTheManifest`.
