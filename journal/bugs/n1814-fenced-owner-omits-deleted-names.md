# n1814. A fenced owner rebuilds an emptied bucket without the names of deleted tenants

**Found by:** an independent tester.

**Symptom:** After the rebuild of [n1505](n1505-fenced-owner-of-an-emptied-bucket.md), restoring a deleted tenant by name gave `tenant_not_found` (C5, O15).

**Cause:** The [evidence that it had held its name](e213-rebuild-omits-listings.md) was only in the memory of the ended epoch.

**Fix:** The next epoch [inherits](n1812-deletion-between-two-epochs.md) it with the manifest. No cost.

**Test:** `TestFencedOwnerRewritesTheNameOfADeletedTenant` in `test/lifecycle`.
