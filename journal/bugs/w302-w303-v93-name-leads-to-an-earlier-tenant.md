# w302, w303, v93. A reused name leads to an earlier tenant

**Found by:** an independent tester, and the simulation.

**Symptom:** In a mirror, and after its recovery, a name selected an earlier customer's database, if the newest tenant was purged (w302) or a shard had been down (w303). In seed 950115, a recovery stopped to ask about a purged tenant (v93).

**Cause:** The mirror derived the binding from its own manifests, which are of different times, and skipped tombstones. A purge dropped `HasHeldName`, and the mirror copied that along with the deletion.

**Fix:** The mirror binds a deleted, expired or purged tenant if the source's binding names it, and otherwise lists it as a former one. It waits while the earlier tenant is live in the mirror. A full pass also corrects an existing mirror. The tombstone of a purge keeps both name fields.

**Cost:** One read of the source's binding for each attempt on a deleted tenant.

**Tests:** `TestNameOfAPurgedTenantSelectsNoEarlierOne`, `TestNameMeansItsNewestTenantAfterAnOutageOfTheShardOfAnEarlierOne`, `TestDeletionFromATombstoneKeepsThatTheTenantHeldItsName`.
