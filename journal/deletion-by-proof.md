# Deleting stored objects by proof

## Problem

Some twenty calls deleted objects, and each had to remember its own rule. The architecture test watched only local files. Nothing deleted attempt records, ownership markers, version bounds, time records or abandoned probes.

## Design

`deletion.Delete` is the only call of the store's `Delete`. Its `Proof` is a list of keys with an unexported field. Its constructor is in `store/internal`, so the compiler admits only packages under `store`; it drops every key whose kind in `layout` lacks the rule. The verifiers in `store/garbage` and `store/catalog` derive the keys from the record that is the evidence, so a caller can narrow a proof and never widen it.

| Rule | Evidence | Applied by |
|-|-|-|
| Unreferenced | A verified manifest's garbage entry, older than the grace; on a mirror its own manifest's | The collector; `store mirror` |
| Compacted | A stream index that has released the pack, or shows it void; for a stream's segment, covers its upload | A stream's collector |
| With tenant | A verified tombstone without pins. A fence covers only snapshots. A fork listing removes the entries of tombstones that it reads. | The collector; a discarded creation |
| Aged | The store's time of the object, 7 days before the node's cutoff | Every node, hourly |
| Anytime | The kind: probes and name markers | Their writers |
| With cluster, with source | The cluster record says `recovering`, or `mirror` | `cluster recover`; `store promote` |

Two checks stay outside the proof, in its callers: the collector's read of the replacement, which needs the `backup` layer, and the grace of a stream's segment, which is measured in memory.

## An expired tenant

Markers and bounds detect a rollback of the manifest and its witness. A rolled-back tombstone would bring back a name and revoked tokens, so they cannot just go.

| Option | Result |
|-|-|
| Delete all at the expiry, or some time later | No rollback of the tombstone is detected. |
| Keep the load bound | It has earlier versions, so it can be rolled back with the rest. A marker cannot. |
| A new create-only key | One more request in every verified read, and 0.4 would not read it. |
| **Create the fallback bound** | Every check already reads that key, 0.4 too, and nearly no tenant has it. Created once, it has no earlier version. |

So four objects stay, whatever the tenant's moves and changes: two copies, the witness and the final bound. The witness is **not** deleted. The bound would detect a rollback of both copies, but only the witness undoes it, also for readers that check no bound; and the mirror learns of changes by listing witnesses. A tenant that already has a fallback bound keeps its markers. A live tenant keeps them too: each is the only evidence against one rollback.

An expiry costs one more PUT, LIST and DELETE, and saves two DELETEs.

## Attempts

Their keys are hashes, so no listing finds the old ones. Dividing the key space among nodes would leave a dead node's share. Each node instead lists one page from a random start each hour, and continues while a tenth of a page has aged. Without garbage that is two or three LISTs an hour for each node. An attempt id now holds for 7 days; a browser repeats a request within seconds.

The change added 697 lines of source and removed 265.

## Lifetimes of small records

A listing marker may be deleted, since a listing writes it again. An entry of a watermark record goes after a day, and nodes delete the object after 7 days without a write. A purge notice tells a mirror for 7 days, and a node until it has erased its copies. The leftovers of a recovery go once the horizon of each of their tenants has passed `recovered_at`. A bucket with an object in `store-moves/` gains no cluster record.
