# j12. The rolled-back index of an abandoned stream was never restored

**Found by:** the simulation

**Symptom.** The index went back to an open or sealed version after the owner had begun its next stream. Each claim did nothing and reported success, so tenants stayed without an owner.

**Cause.** Only the owner compared the index with the abandonment marker, and it no longer read that stream.

**Fix.** Whoever reads the marker beside an index that is not abandoned advances the index to its last seal and abandons it again. A failover does so before it lists the tenants.

**Test.** `TestTenantIsClaimedAfterTheIndexOfItsAbandonedStreamIsRolledBack` in `test/lifecycle`.
