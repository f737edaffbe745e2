# e620. A manifest that is rolled back by one version undoes a revocation

**Found by:** an independent tester.

**Symptom:** After a crash and a rollback of both manifest copies, a revoked token wrote again.

**Cause and fix:** As [e602](e602-manifest-rolled-back-across-a-move.md).

**Test:** `TestManifestRolledBackWithinAnOwnershipUndoesNoChange` and `TestOwnerStopsATenantWhoseManifestAndWitnessAreBothRolledBack` in `test/lifecycle`.
