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

## The kinds of objects in detail

| Key | Content | Layout |
|-|-|-|
| `names/<name>/index.{0,1}` | The id of the name's newest tenant | Manifest, in a register |
| `forks/<source id>/<name>/[<token id>/]<id>` | Makes a fork a candidate of its source's listing and of its search for missing pins, until its backup expires. It has the id of the owner token that made the fork, if any. | Name binding |
| `names/<name>/former-<id>` | Records a deleted tenant whose name was reused, until its backup expires. A copy with the suffix `.inferred` marks one that only times suggest. | Name binding |
| `names/<name>/{deleted,expired}-<hash>` | Lets a listing skip the name. It counts only while `<hash>` is the first 16 bytes, in hexadecimal, of the SHA-256 of the two ETags above, unquoted and joined by a space. It may be deleted; a listing writes it again. | Name binding, not in a register |
| `name-holders/<name>` | The last tenant that was bound to the name, in case both copies above are lost or rolled back | Name binding, not in a register |
| `reserved-names/<name>.<id>` | A tenant of an earlier release whose name ends in `.versions` or `__XLDIR__`, which some stores omit from listings | Name binding, not in a register |
| `tenants/<id>/manifest.{0,1}` | Owner, generations and pins | Manifest, in a register |
| `change-witnesses/<id>` | The last committed manifest again, to undo a rollback | One copy of its register |
| `change-witnesses/<id>.bound` | Replaces a version bound that could not be written | As in `manifest-bounds/` |
| `ownerships/<id>/<epoch>` | Shows that an ownership has ended, even if the manifest and its witness are rolled back | One copy of the manifest's register |
| `manifest-bounds/<id>/` | Versions that the manifest has reached | JSON in an envelope with magic `BBVB` |
| `tenants/<id>/manifest-archives/` | Closed generations | Manifest |
| `tenants/<id>/snapshots/<generation>/` | Chunks of the database at one txid | Snapshot, made of blocks |
| `tenants/<id>/segments/` | Consecutive transactions | Layer or segment in txid order, made of blocks of patches |
| `time-records/<id>.{0,1}`, `time-witnesses/<id>[.{0,1}]` | Before format 5: a tenant's or node's uncertain times | Time record |
| `streams/<node>/<number>/segments/` | Bulk transactions outside their tenant's prefix | Stream |
| `streams/<node>/<number>/packs/` | Recent transactions of a node's tenants, and seals | Stream |
| `streams/<node>/<number>/index.{0,1}` | State, replicas, closed time and uncompacted pieces | Stream, in a register |
| `nodes/<id>/index.{0,1}` | A node's address and stream number | Node record, in a register |
| `cluster.{0,1}`, `cluster-anchor.{0,1}` | Whose bucket this is | Cluster record |
| `store-moves/` | Before format 5: a node has left this bucket for a copy. Such a bucket gains no cluster record. | JSON |
| `writer-stops/<node>` | The stream `number` and `epoch` of the node's last clean stop, and `store_lead`, the nanoseconds by which the store's clock was ahead of the node's. `store promote` waits for it. | JSON |
| `attempts/<SHA-256 of the call>` | The operation that a fork, restore or reset with an attempt id has started, or its final refusal. Nodes delete it after 7 days. | JSON in an envelope with magic `BBAT` |
| `source-watermarks/<agent>` | The watermarks of an agent's tenants. An entry goes after a day, and nodes delete the object after 7 days without a write. | An envelope with magic `BBWM`: the latest time and a count, then each tenant's id, the low 8 bytes of its checksum, its txid, its distance from that time, and its `period_revision` |
| `source-copies/<name>` | The `node` that holds an initial copy. It is only a hint. | JSON |
| `agent-tokens.{0,1}` | The `id`, `name_prefix`, `created_at` and `expires_at` of each valid agent token, and of each staff token with its `name` and `role` | JSON in an envelope with magic `BBAG`, in a register |
| `audit/<level>/<last time>-<first time>-<index bytes>-<record bytes>-<random>` | From format 5: audit records, in any number of objects each. Nodes write level 0, and merges levels 1 and 2. | An envelope with magic `BBAU`. It starts with a shorter one, the index: the sorted low 4 bytes of the xxh3-64 of each tenant, holder and actor. Then come zstd-compressed JSON lines (`keep_until` and the keys that it `replaces`, then the records by time and id) and the length of the index in 4 bytes. |
| `mirror-branches/<id>/<revision>` | In a mirror: a former manifest with points that the source has lost | One copy of the manifest's register |
| `mirror-streams/<node>/<number>/index.{0,1}` | In a mirror: a stream's last copied slot (`cursor`), its `garbage`, the recently `purged` tenants that it has removed, and each tenant's `uncertain_times`, `runs`, and the `skipped_txids` of pieces that the source lacked. A run has the `pieces` of one `ownership_epoch` that continue each other by txid and checksum, their `head` and a `closed_time`. | zstd-compressed JSON in an envelope with magic `BBMI`, in a register |
| `mirror-streams/<node>/<number>/data/` | In a mirror: the pieces of many packs, or one object of a bulk transaction | Blocks |
| `dormant/<shard>/<due>-<id>-<digest>` | From format 5: the queue entry of a dormant tenant. `shard` is the id's first three digits, `due` the Unix second of its expiry, and `digest` a hash of the listing of its objects, or zero before its first audit. | `{}` |
| `recovery-leftovers/` | After `cluster recover`: a former `stream`, or the mirrored streams, and the `tenants` whose horizon must pass `recovered_at` before nodes delete that data | JSON in an envelope with magic `BBRL` |
| `purges/<id>`, `node-purges/<node>/<id>` | From format 5: tells a mirror for 7 days, and a node until it has erased its copies, to read the manifest of a purged tenant | `{}` |
| `verifications/`, `usage-checkpoints/`, `usage-summaries/` | From format 5: verifications and usage | As in `audit/`. A usage record's `holder` is a process, and its `details` have `entries` in base64: each a tenant id, its name and account after a length byte, and as varints the time, ownership epoch, requests, commits, rows, flags (1 has sizes, 2 deleted), database bytes and backup bytes. A summary also has its `hour`, `part` and `part_count`. |
| `probes/` | Temporary objects of the start-up check, of `doctor`, and of the handshake between nodes. | None |
