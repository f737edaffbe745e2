# r102. A long drain fails if a tenant is deleted meanwhile

**Found by:** a developer, who tried to reproduce a drain that gave `not_found`.

**Symptom:** A drain that had run for 10 s failed with "a move, deletion or restore is in progress". Deletions and expiries at staggered times of a drain never gave `not_found`; see [the cached removal](routes-lost-node-records-and-names.md) for that.

**Cause:** The 10 s for which a drain retries a tenant that refuses to move began with the drain, not with that tenant's turn.

**Fix:** They begin with the tenant's first refusal. A drain that fails can take that much longer.

**Test:** `TestLongDrainWaitsForTheDeletionsThatItMeets` in `test/lifecycle`.
