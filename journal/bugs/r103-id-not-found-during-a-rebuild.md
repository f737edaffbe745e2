# r103. `id:ID` gives `tenant_not_found` while an emptied bucket is rebuilt

**Found by:** a developer, in a review of [the same fix for names](routes-lost-node-records-and-names.md).

**Symptom:** Until its manifest was rewritten, calls by id denied that a live tenant existed, even on its owner.

**Cause:** An absent manifest was final.

**Fix:** A route by id asks the nodes under the same conditions as a route by name. An unknown id costs two more GETs.

**Test:** `TestTenantKeepsItsIDWhileAnEmptiedBucketIsRebuilt` in `test/lifecycle`.
