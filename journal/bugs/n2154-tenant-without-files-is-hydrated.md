# n2154. A tenant without files showed as `hydrated`

**Found by.** An independent tester.

**Symptom.** A fork whose base was lost was moved. Its status changed to `hydrated`, although the new owner had no page (C22).

**Cause.** The status asked only whether the files are sparse.

**Fix.** An unrepairable tenant is not `hydrated` until its owner has the latest state.

**Test.** `TestForkWithALostBaseFailsItsSnapshotAndIsNotHydratedAfterAMove` in `test/lifecycle`.
