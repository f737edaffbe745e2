# e203. A drain ignored quarantined logs

**Found by:** an independent tester

**Symptom.** A drain succeeded while `quarantine/` held commits that existed nowhere else.

**Cause.** The drain checked only retired and salvaged copies, and an error of the quarantine's listing read as an empty one.

**Fix.** `CheckDiskIsRedundant` waits until each sealed copy has been compared with its seal, and then fails with `conflict` and the quarantined paths. See [e202](e202-drain-leaves-the-only-log-copy.md).

**Test.** `TestDrainRefusesAQuarantinedLog` in `test/lifecycle`.
