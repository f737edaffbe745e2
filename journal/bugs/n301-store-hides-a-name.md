# n301. A name with a store's reserved suffix is in no listing

**Found by:** an independent tester, on SeaweedFS and MinIO.

**Symptom:** Tenants whose names ended in `.versions` or `__XLDIR__` were missing from listings, and a copy of the bucket omitted their bindings.

**Cause:** A name is a directory in its keys, and each store hides directories with one of these suffixes.

**Fix:** A create, import or fork refuses both, on every store, since a bucket may move. Existing tenants stay reachable by name. Their owners write an entry under `reserved-names/` at each load and audit, and a listing merges the names that the store hides, in that store's order. The cost is one more LIST for each page, beside the first. After a bucket move the owners bind the names again, also those of [deleted tenants](e213-rebuild-omits-listings.md).

Merging a listing of the holders passed on a fake store and failed on MinIO, which hides the holder too. Asked for a hidden directory, SeaweedFS returned the keys of a sibling, which are now ignored. The final version listed 14 such and similar names once each on both stores, with pages of 1, 2, 3 and 100.

**Test:** `TestNewNameWithASuffixThatAStoreHidesIsRefused` in `test/lifecycle`, and `TestExistingTenantWithAReservedSuffixIsListed` in `internal/store/catalog`.
