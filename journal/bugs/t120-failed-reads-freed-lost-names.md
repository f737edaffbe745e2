# t120. A lost name is given away while manifest reads fail after a cold start

**Found by:** an independent tester.

**Symptom:** The store had lost every object of some names, and one owner or every node could not read manifests. Two minutes after a cold start, 6 of 6 creations took the name of a live tenant. That is no case of A5: the manifests were intact, and the failed reads showed the difference.

**Cause:** A name check ignored failed reads after a node's first minute. And a node whose loads had all ended, also in failure, counted as registered.

**Fix:** A check is `unavailable` until every node's tenants are registered. A node does not count as registered while the manifest of a tenant in its stream is unread. The minute was meant for one unreadable object, but the store client reports that as damage, which the registration skips.

**Cost:** After a cold start, no tenant is created while the store refuses the reads of manifests.

**Tests:** `TestLostNamesStayTakenForAsLongAsManifestReadsFail` and `TestUnreadableRecordStopsNoCreationAfterAColdStart` in `test/lifecycle`.
