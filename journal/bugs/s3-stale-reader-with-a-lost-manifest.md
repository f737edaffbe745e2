# s3. A reader whose manifest was lost took its own copy for the latest

**Found by.** The simulation.

**Symptom.** A restore had read the manifest, the tenant then changed owner or was compacted, and both copies of the manifest were lost. The latest point or a recent time resolved to an earlier txid without a warning, or the error named an object that had rightly been collected.

**Cause.** The check for a newer manifest took a damaged one for an unchanged one.

**Fix.** Where only the manifest can show that history continues elsewhere, its damage is now the restore's error. Cost: one manifest read after a missing object.

**Test.** `TestTimeSinceASealDoesNotResolveIfTheManifestIsLost`, `TestLatestPointOfAForgottenAttachmentDoesNotResolveIfTheManifestIsLost` and `TestStaleReaderNamesTheDamagedManifestInsteadOfACollectedObject`.
