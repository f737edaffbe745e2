# n2104. A fenced owner exits if a deletion reaches its stream index last

**Found by:** an independent tester, as a way around the fix of [n1812](n1812-deletion-between-two-epochs.md).

**Symptom:** During a pause of 2.4 s, everything but `streams/` was deleted. The owner exited with `data_dir does not belong to this store`, and its tenant had neither an owner nor a backup (O15). The files were kept.

**Cause:** Without its record, a node identifies the store by its tenants' objects. It rewrote those first only if the index was lost too.

**Fix:** If the index is still that of its ended epoch, the node rewrites its lost record first. The next epoch rewrites the manifests. The cost is one more read of the record after each fence.

**Test:** `TestDeletionReachesTheStreamOfAFencedOwnerLast` in `test/lifecycle`.
