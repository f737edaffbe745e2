# n2544. A bucket copy with outdated name objects is accepted

**Found by:** an independent tester, with copies that omit one kind of object.

**Symptom:** The last copy of a bucket move skipped only `names/` and `name-holders/`, and the nodes accepted it (O13, C5). A name that had been reused and deleted since the first copy restored its former tenant. A tenant that had been undeleted served, but was not listed. One that had been created and deleted was not found by name. `verify` repaired none of these.

**Cause:** Only the process that deleted a tenant knew that it had held its name, so no later one could tell it from a refused creation. Nothing removed a deletion marker whose binding had returned to the same ETags.

**Fix:** A deletion sets `held_name` in the manifest, from format 4. At a new `store_url`, once the cluster has agreed on the copy, each owner binds the names of such tenants again and updates the markers of its live ones. Audits repeat both for tenants with the field, which covers an owner with an empty disk. Refusal was rejected: such a copy cannot be told from a complete copy of a bucket with the same damage.

**Cost:** A listing and a few reads per tenant at the first start on a copy, and at each audit of an undeleted tenant. The start waits 3 s at most for them, and the rest runs while the node serves.

**Not repaired:** the name of a tenant that was deleted before format 4, or has expired. That takes an upgrade or the expiry of a name's newest tenant between the two copies.

**Tests:** `TestCopyWithOutdatedNamesIsRepaired` and `TestCopyWithAnOutdatedMarkerListsAnUndeletedTenant` in `internal/server/node`. `TestCopyWithOutdatedNamesOfFormat3IsRepaired` is expected to fail. On real processes, copies of buckets with lost, corrupt or outdated names, or with interrupted creations and deletions, were accepted, and no name object of an intact, cleanly stopped bucket changed.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. Nodes accept no outside copy, and `store promote` copies the names of a frozen bucket. `TestPromotionKeepsEveryAcknowledgedWriteAndTheNewestTenantOfAName`.

**Found again** in `cluster recover`, which accepts such a copy and derived names from `held_name` alone. It now also counts a deleted tenant that has committed. One that was deleted before format 4 without any commit equals a refused creation ([t60, t61](t60-t61-recovery-rebinds-a-name.md)). `TestCopyWithOutdatedNamesUndeletesTheNewestTenantOfAName`.
