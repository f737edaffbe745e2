# s62. A deleted tenant rewrites the name of its live successor

**Found by:** a developer, from an untried lead.

**Symptom:** In an emptied bucket the name resolved, from the store alone, to the deleted tenant until the live one's owner had rebuilt it (C5).

**Cause:** The deleted tenant's owner bound a lost name without asking the other nodes.

**Fix:** It asks them as a creation does, and records its tenant as a former one if the name is served. The cost: a silent node delays that repair to a later audit.

**Test:** `TestDeletedTenantDoesNotHideALiveOneWhileAnEmptiedBucketIsRebuilt` in `test/lifecycle`.
