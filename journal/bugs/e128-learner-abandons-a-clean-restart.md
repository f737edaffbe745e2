# e128. A drained node fails over a node that restarts cleanly

**Found by:** an independent tester.

**Symptom:** A node that was back after 8 s had lost its tenant.

**Cause:** Only members learn of a clean stop. A learner or former member took the silence for a crash.

**Fix:** A node that the sealed index does not list waits for the restart timeout.

**Test:** `TestDrainedNodeWaitsForACleanRestart` in `test/lifecycle`.
