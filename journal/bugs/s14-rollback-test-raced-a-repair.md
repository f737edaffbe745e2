# s14. A rollback test raced the repair from the witness

**Found by.** Continuous integration, once. It did not repeat in 60 runs.

**Symptom.** `TestRollbackOfManifestAndWitnessAcrossAFailoverServesNoOldState` got no error. The tenant was served at its latest txid.

**Cause.** By its trace, a node read the witness before the test had rolled that back too, a second after the failover, and rewrote the manifest from it.

**Fix.** The test waits until the failover's reads have ended. It also requires that the ownership markers preceded that wait.
