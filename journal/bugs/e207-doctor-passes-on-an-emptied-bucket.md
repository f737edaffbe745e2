# e207. `doctor` passes while an idle node's tenants have no backup

**Found by:** an independent tester.

**Symptom:** After the bucket was emptied, `doctor` passed once the busy node had rebuilt. The idle node was restarted, as the runbook then permits, and refused the store.

**Cause:** A node's health tested only that the store answers. An idle node read its stream index once a minute.

**Fix:** The health check also looks for the node's stream index. Unless the store returns a copy it reports a problem, and an absent copy starts the rebuild, during which the tenants count as unprotected. The cost is one GET of one byte for each check, at most once a second. A deletion that has not reached the index is the subject of [n305](n305-slowly-emptied-bucket.md).

**Test:** `TestIdleNodeIsHealthyOnlyOnceItHasRebuiltAnEmptiedBucket`.
