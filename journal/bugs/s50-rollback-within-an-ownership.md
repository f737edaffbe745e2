# s50. A rollback of a manifest and its witness within one ownership undoes a revocation

**Found by:** a developer, while fixing [e602](e602-manifest-rolled-back-across-a-move.md).

**Symptom.** All three objects were rolled back while the owner was down. The next owner served the tenant without an acknowledged revocation (K20).

**Cause.** Only the owner's disk records the later version. A change of owner before format 3, or by an earlier release, has no marker either.

**Fix.** A marker for each revision could be found only by a listing, which may be stale. So the key of a [version bound](../../docs/internals/format/manifest.md#version-bounds) is a hash of the settings that a change *replaces*, which every earlier manifest can compute. It holds a version, because settings can return to an earlier value. Each load also stores the version that it found, which covers what earlier releases changed. A load or claim refuses a manifest below either bound, also on an owner with an empty disk. No format changes.

The cost, counted and not timed: a GET and a PUT in each revocation, deletion and change of retention; two parallel GETs in each claim and each load after a restart; a GET and a PUT in the background after each load; and one permanent object of about 70 bytes for each distinct set of settings. Accepting a rollback now includes deleting the bounds.

**Still open, and no fix is possible.** An earlier release acknowledges a change, and its owner goes down and the three objects are rolled back before this release loads the tenant. For a revocation or setting, the store and every reachable node then have the same bytes as in a run without the change, in which the failover must succeed (O7). A change of owner in that window may show in another node's stream; reading every stream at each claim was not built.

**Test.** `TestRollbackOfManifestAndWitnessWithinAnOwnershipUndoesNoRevocation`, `TestRollbackAcrossAChangeOfOwnerWithoutAMarkerServesNoOldState`, `TestReturnToEarlierSettingsIsNoRollback`. `TestRollbackBeforeTheFirstLoadUndoesNoRevocationOfAnEarlierRelease` is expected to fail.

**Closed** with the [upgrade floor](../upgrade-floor.md). A load gives such a manifest its witness and bound before the tenant serves. The time before that is [assumption A5](../assumption-a5.md). `TestRollbackAfterTheFirstLoadUndoesNoRevocationOfAnEarlierRelease` replaces the expected failure.
