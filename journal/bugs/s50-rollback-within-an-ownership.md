# s50. A rollback of a manifest and its witness within one ownership undoes a revocation

**Found by:** a developer, while fixing [e602](e602-manifest-rolled-back-across-a-move.md).

**Symptom.** All three objects were rolled back while the owner was down. The next owner served the tenant without an acknowledged revocation (K20).

**Cause.** Only the owner's disk records the later version. A change of owner before format 3, or by an earlier release, has no marker either.

**Fix.** Open. A marker for each revocation could be found only by a listing, which may be stale. It was not built.

**Test.** `TestRollbackOfManifestAndWitnessWithinAnOwnershipUndoesNoRevocation` is expected to fail.
