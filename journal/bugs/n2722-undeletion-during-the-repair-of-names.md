# n2722. An undeletion during the repair of copied names selects a former tenant

**Found by:** an independent tester, in the fix of [n2544](n2544-copy-with-outdated-names.md). Without that fix it can happen at any later time.

**Symptom:** A bucket copy had outdated name objects, and each request of the store took 60 ms. One node had 220 deleted tenants, and another had the former tenants of 20 of their names. As soon as that one was ready, `restore` by name undeleted the former tenant for 8 and for 7 names in two runs (O13, C5). Those tenants kept the names. With a complete copy, none did.

**Cause:** Only the owner of the newest tenant can repair its name, and no node waits for the end of that repair.

**Open.** No fix was tried. Every node would have to wait for the repairs of all others, also of one that stops meanwhile.

**Test:** `TestUndeletionDuringTheRepairOfNamesSelectsNoFormerTenant` in `internal/server/node`, expected to fail.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. `store promote` copies the names of a frozen bucket, and `cluster recover` rebuilds them before any node serves. `TestPromotionKeepsEveryAcknowledgedWriteAndTheNewestTenantOfAName`.
