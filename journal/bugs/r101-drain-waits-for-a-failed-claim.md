# r101. A drain waits without limit for a claim that cannot succeed

**Found by:** a developer, as a lead.

**Symptom:** A tenant's owner was down and its backup was damaged. The drain of a node that had tried to claim it never ended.

**Cause:** The failed claim left a lifecycle state. The drain waited for that state to end, and the state made the draining node repeat the claim.

**Fix:** A draining node gives up a failed claim that has left nothing on its disk. If it has files of the tenant, which may hold what the backup lacks, the drain repeats the claim once. It then fails with `conflict`, the directory and the remedy, or with `unavailable` if the cause is not damage.

A drain also waited silently with a retired copy whose owner was down and could not fail over. It now reads the manifests of the remaining tenants every 30 s, and fails with `unavailable` once such an owner has been silent for 2 minutes beyond `failover_timeout`. The copy stays.

**Test:** `TestDrainNamesTheSilentOwnerThatItsCopyWaitsFor`, `TestFailedClaimOfADamagedTenantBlocksNoDrain` and `TestDrainRefusesTheFilesOfATenantThatCannotBeClaimed` in `test/lifecycle`.
