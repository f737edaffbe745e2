# e129. Two short clean restarts fail a node over

**Found by:** an independent tester.

**Symptom:** Restarts of 8 s each, 10 s apart, moved the tenant.

**Cause:** Two failed probes counted as one outage, and whichever epoch was sealed was then abandoned, however recently.

**Fix:** Supervision remembers the epoch and whether it is sealed, and starts again when either changes. That also covers one stop with a slow seal. The cost is a read of the node's record and index at the first failed probe.

**Test:** `TestRepeatedCleanRestartsKeepTheTenants` in `test/lifecycle`.
