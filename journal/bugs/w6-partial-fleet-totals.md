# w6. Fleet totals look exact while a node is starting

**Found by:** an independent tester.

**Symptom:** A node that restarted during a store outage made the tenant and lag counts drop, with no warning.

**Cause:** Such a node answers, with none of its tenants. Only a node that did not answer made the totals incomplete.

**Fix:** A node that is not ready does so too. The empty lists no longer claim that nothing lags or is under repair.

**Test:** `TestFleetTotalsAreIncompleteWhileANodeIsNotReady` in `test/console`.
