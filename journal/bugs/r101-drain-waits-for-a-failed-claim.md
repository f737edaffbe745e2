# r101. A drain waits without limit for a claim that cannot succeed

**Found by:** a developer, as a lead.

**Symptom:** A tenant's owner was down and its backup was damaged. The drain of a node that had tried to claim it never ended.

**Cause:** The failed claim left a lifecycle state. The drain waited for that state to end, and the state made the draining node repeat the claim.

**Fix:** A draining node gives up a failed claim that has left nothing on its disk. If it has files of the tenant, which may hold what the backup lacks, the drain repeats the claim once. It then fails with `conflict`, the directory and the remedy, or with `unavailable` if the cause is not damage.

**Test:** `TestFailedClaimOfADamagedTenantBlocksNoDrain` and `TestDrainRefusesTheFilesOfATenantThatCannotBeClaimed` in `test/lifecycle`.
