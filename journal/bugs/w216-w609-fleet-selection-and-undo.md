# w216, w609. A fleet command omits a tenant, and its undo fails for one that it never changed

**Found by:** independent testers.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| w216 | With stale listings, `fleet mark` and `fleet restore` left out a new tenant and exited with 0. | The selection listed the bucket. | It asks the owners. While a node is missing from their answer it retries, and then fails before any change. |
| w609 | `fleet undo` failed for a tenant whose restore `block_writes` had refused. A repeated idempotency key gave `conflict` once writes were blocked. | The owner checked that the tenant is writable before it looked for the key. | The key comes first. A refusal of a read-only tenant then proves that the run did not restore it. |

**Cost:** `--prefix` and `--all` wait for a failover, and do not work beside a node of 0.4, which cannot list its tenants. `--names` does.

**Tests:** `TestFleetSelectsATenantThatTheListingOfTheBucketLacks`, `TestFleetUndoPassesOverATenantWhoseRestoreWasRefused` and `TestRepeatedRestoreReturnsItsResultAfterWritesWereBlocked`.
