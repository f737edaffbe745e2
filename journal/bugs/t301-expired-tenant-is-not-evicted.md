# t301. An expired tenant keeps its files on a full disk

**Found by:** the [hour-long run](../hour-long-run.md).

**Symptom:** A node with little disk space logged `tenant maintenance failed and is retried` 1,500 times in three minutes, for deleted tenants whose retention had ended. Their files stayed until their garbage was deleted, which takes `gc_grace`.

**Cause:** An eviction first restores the tenant's latest state, and a tombstone has none. Only moves had an exception for that.

**Fix:** The exception is in the verification that both use.

**Test:** `TestExpiredTenantIsEvictedBeforeItsGarbageIsDeleted` in `test/lifecycle`.
