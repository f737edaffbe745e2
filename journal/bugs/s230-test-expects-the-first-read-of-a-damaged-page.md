# s230. A test expects its query to be the first to read a damaged page

**Found by:** CI, in one failure of `TestDamagedLocalPageDoesNotCancelARepairWhoseViewIsIntact` on a loaded machine.

**Symptom:** The query after the restart succeeded, where the test required an error.

**Cause:** The test was wrong: C8 allows the right answer. The node's log shows that it found the damage 0.2 s after it began to serve, and rebuilt the database. That a background job had read the page first is inferred; 72 more runs did not repeat it.

**Fix:** A query that succeeds must return the exact rows, and the node must have reported the damage. The other assertions are unchanged.

**Test:** The same test.
