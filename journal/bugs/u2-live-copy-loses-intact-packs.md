# u2. A rebuild on a live copy lost intact packs

**Found by:** a user trial with `rclone sync`, which left 20 of 60 tenants down.

**Symptom:** The copy had a manifest that named a segment written after the listing. `accept-loss` listed intact commits as lost, and the new node deleted their packs.

**Cause:** A rebuild trusted the manifest's `compacted`, although a copy has each object as of another time.

**Fix:** Nodes refuse a copy, and [`cluster recover`](../mirror-and-recovery.md) derives each tenant's state from the objects that the copy has.

**Test:** `TestCopyDuringACompactionContinuesFromItsPacksAndKeepsThem`, `TestEveryTenantIsAnExactPrefixInACopyThatWasListedAndFetchedUnderLoad`.
