# s5. A retired copy was deleted while the owner was still sparse

**Found by.** The simulation, in seed 3288.

**Symptom.** A former owner proved its files from the store and deleted them, although the new owner still lacked pages. Damage to the store after that proof would have had no other copy.

**Cause.** The collector asked the owner only if the manifest showed a large restore. The owner had started sparse because of large segments, which a new generation had since removed from that estimate.

**Fix.** The collector always asks. The estimate only decides whether to wait for an owner that does not answer. Cost: one call between nodes for each retired copy of a small tenant.

**Test.** `TestRetiredFilesOfASmallTenantWaitForAnOwnerThatMayHaveStartedSparse`. Its case for a small tenant had asserted the deletion; it now requires that only if the owner is silent.
