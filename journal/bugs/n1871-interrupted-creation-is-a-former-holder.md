# n1871. An interrupted creation is listed as a former holder of its name

**Found by.** An independent tester.

**Symptom.** A node crashed between a creation's manifest and its name, and the repeated creation succeeded. Once the name was reused, the first tenant was listed under it, although it had never had it (C5).

**Cause.** The fix of [s13](s13-refused-creation-takes-the-name.md) recognises a refused creation by its short retention. A recovery deletes an interrupted one with its whole retention.

**Fix.** That recovery sets `creation_aborted` in the manifest, and no inference from times applies to such a tenant. Shortening its retention was rejected, since a fork with a pending name may have been acknowledged. The field needs format 4. For an earlier manifest without a commit of its own, the inference is dropped if a recorded former holder of the name was live at the same time, and its own record [was not inferred](n2275-aborted-creation-hides-a-former-holder.md). That costs one listing and the reads of those manifests in each audit of such a tenant.

**Still open, and no fix is possible.** That holder may have expired, or the creation may have been aborted for another cause. The store then shows a deleted tenant without commits, a later tenant of the name, and no record. So it does for a real holder that was never written to, such as an import, if its record is lost or its release wrote none, and that one must be listed (C5). A listing that omits the rival's record looks the same.

**Test.** `TestInterruptedCreationIsNotListedAfterItsNameIsReused`, `TestInterruptedCreationOfFormat3IsNotListedAfterItsNameIsReused`. The two runs that look alike are `TestFormerHolderWithoutACommitIsListedAfterTheLossOfItsRecord` and `TestInterruptedCreationOfFormat3IsNotListedWithoutARecordOfItsRival`, which is expected to fail.

**Closed** with the [upgrade floor](../upgrade-floor.md). Both runs are listed with `name_unconfirmed`, which is true of both. `TestInterruptedCreationOfFormat3IsUnconfirmedWithoutARecordOfItsRival` replaces the expected failure.
