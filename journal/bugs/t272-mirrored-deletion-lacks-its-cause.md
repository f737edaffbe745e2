# t272. A mirrored deletion lacks the record of a failed creation

**Found by:** a review.

**Symptom:** `cluster recover` stopped, and asked whether a tenant "deleted before format 4" had held its name. It gave no wrong answer unless the operator did.

**Cause:** A deletion reaches the mirror ahead of the tenant's data. That write lacked `creation_aborted`, and the short retention that marks a refused creation.

**Fix:** `Manifest.CopyRestrictions` copies both. A test fails for any field that is neither copied there nor listed as following the data.

**Test:** `TestFailedCreationWhoseDeletionAloneIsMirroredTakesNoName` in `test/mirror`, and `TestMirrorCopiesEachFieldAheadOfTheDataOrWithIt` in `internal/format/manifest`.
