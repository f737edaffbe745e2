# e201. An interrupted copy of a bucket is accepted

**Found by:** an independent tester.

**Symptom:** The last copy of a bucket move stopped between `streams/` and `tenants/`. Every node started, commits vanished, txids were reused and a revoked token worked.

**Cause:** A node compared only its record and its stream with the store.

**Fix:** At a new `store_url`, an owner also checks that each of its manifests has reached the version in `store-binding`, and that every object which it references exists (`server/node/store_copy.go`).

That alone would leave the other nodes writing to the incomplete copy, after which finishing it would overwrite their streams. So a clean stop writes a marker whose key sorts after all data, and every node refuses a copy without its own. Copies in another order needed [more](n503-finished-copy-overwrites-commits.md).

The cost: one PUT for each clean stop, and one existence audit of the node's tenants at its first start on a new URL. Damage that the original has too, and that no audit has marked, also causes a refusal. Removing `store-binding` overrides it.

**Test:** `internal/server/node/store_copy_test.go`.
