# n301. A name with a store's reserved suffix is in no listing

**Found by:** an independent tester, on SeaweedFS and MinIO.

**Symptom:** Tenants whose names ended in `.versions` or `__XLDIR__` were missing from listings, and a copy of the bucket omitted their bindings.

**Cause:** A name is a directory in its keys, and each store hides directories with one of these suffixes.

**Fix:** A create, import or fork refuses both, on every store, since a bucket may move. Existing tenants stay reachable by name. They stay unlisted on those stores; after a bucket move their owners bind the names again from the holders, also those of [deleted tenants](e213-rebuild-omits-listings.md).

**Test:** `TestNewNameWithASuffixThatAStoreHidesIsRefused` in `test/lifecycle`. `TestExistingTenantWithAReservedSuffixIsListed` in `internal/store/catalog` is expected to fail: merging a listing of the holders into every page was not built.
