# w216, a702, w609. A fleet command omits a tenant, and its undo fails for one that it never changed

**Found by:** independent testers.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| w216 | With stale listings, `fleet mark` and `fleet restore` left out a new tenant and exited with 0. | The selection listed the bucket. | It asks the owners. If a node is missing from their answer, it lists the bucket once that shows a new object. |
| a702 | One tenant that could not load stopped every command with `--prefix` or `--all`. | The first fix of w216 refused while a node was missing, and such a tenant keeps its node missing. | The listing above |
| w609 | `fleet undo` failed for a tenant whose restore `block_writes` had refused. A repeated idempotency key gave `conflict` once writes were blocked. | The owner checked that the tenant is writable before it looked for the key. | The key comes first. A refusal of a read-only tenant then proves that the run did not restore it. |

**Cost:** While a node is missing, a selection writes a probe, and waits for as long as listings lag.

**Tests:** `TestFleetSelectsEveryTenantWhileANodeIsMissing`, `TestFleetSelectsATenantThatTheListingOfTheBucketLacks`, `TestFleetUndoPassesOverATenantWhoseRestoreWasRefused` and `TestRepeatedRestoreReturnsItsResultAfterWritesWereBlocked`.
