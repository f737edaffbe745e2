# The mirror, and recovery from a mirror or a copy

## Problem

A lost region had no remedy. A copy of a live bucket has each object as of another time, and a rebuild on one lost intact commits (u2). The keys of the bucket were defined in ten packages, so nothing could say what a copy needs.

## The table of kinds

`store/layout` has one row for each kind. The exact copy of a promotion, `inspect`, deletion and most key functions use it. Packs, segments and the prefixes of `base/chain` still format their own keys, because those layers precede `store`; a test under load classifies every listed key.

## What a mirrored manifest is

| Option | Result |
|-|-|
| The source's bytes, as in the prototype | Must be deferred while it has former owners or a generation above `compacted`, so a busy tenant can starve. Every reader must first ask whether the bucket is a mirror. |
| **The manifest cut at `compacted`, with a `mirror` field** | Self-contained: a reader needs no stream and no extra request. Its `garbage` is the mirror's own, so the process needs no state. Chosen. |

Its closed time is one nanosecond before the last compacted commit. Later commits and closed times come from [mirrored packs](mirrored-packs.md).

## Fencing a paused process

The design had every manifest carry the store epoch, raised by `recover` and `promote`. That alone fails twice: a name binding has no epoch, and a create-only write has nothing to compare with. What is built:

- Each write is conditional, and follows a check of both cluster records that started after the read of its ETag. `recover` and `promote` change a record first, and then rewrite every manifest and binding under a new nonce. A mirrored manifest also has the epoch, and one of a later epoch is not replaced.
- A tenant's first write is a fence, so its state arrives by a swap. It also lets a recovery name the tenants that were not mirrored yet.
- A request that is already in the network can still add an unreferenced data object or such a fence, or delete the mirror's own garbage. No store has a condition across keys. The test pauses at every write, and accepts only those additions; it fails without the check, and without the fence.

Cost: concurrent writes share one check of four GETs, so a PUT waits up to two more round trips. A new tenant costs two more PUTs. Nodes pay nothing.

## A source that loses data

While the source's `compacted` or version is behind, the mirror holds. Following at once was rejected: a recovery in that time would continue from the older state. Once the source has passed it, the former manifest becomes a branch if its last position does not resolve in the new one, if older points are gone without a horizon, or if new ranges are lost. Copying a branch's objects to another prefix was rejected, because an emptied source would duplicate the whole fleet. So branches share the tenant's prefix, and a recovered cluster keeps them in its manifest's `branches` until they expire.

## Recovery

- **Owners.** All tenants go to one abandoned stream of a removed node without an address, and the ordinary failover claims them. Adopting that stream at every node's start would cost nodes times tenants. A removed node's abandoned stream is now adopted in the first round of supervision instead of the second.
- **Other tools' copies.** Leaving the tail in the former streams needs their indexes to match their packs, which a copy does not give. So recovery reads all pack directories, omits slots that may follow a seal, and compacts what continues each chain. These segments are its only upload of data. Each former index becomes an abandoned one of epoch 0, which covers no slot, so no pack is collected.
- **Evidence.** The ownership epoch rises by 1,000,000, above any witness, marker or bound that is newer than its manifest.
- **Listings.** It waits until a listing shows a probe written after its fence. That covers a listing that lags, not one that omits arbitrary keys.
- **Not read.** A full restore of each tenant would take hours, so objects are checked by size.
- **Archives.** They were first left to the audits. Under a load with many rewinds, `rclone sync` often left a copy without an archive that a manifest named: the report said `live`, and the tenant or its shared forks got no owner. Recovery now reads each archive, and moves the generations of an incomplete one back into the manifest. For a missing one it takes another version, or the generations of the other manifest copy or the witness, which a tool has fetched at another time.
- **Damaged tenants.** They first waited for `node accept-loss` of the recovery's node, which the health check also advised to start. No disk has their database, so recovery now records them as unrepairable, and a node claims them. An object with the right size and wrong content still leads to that advice.
- **Shared forks.** After the source was emptied, their owners marked their bases as lost, and the mirror copied the marks: 14 forks in one trial, of which every point restored. Recovery removes such a mark if the parent's point restores.
- **Names.** The newest tenant of a name first won even if it was deleted, so one node's fast clock could delete the live holder. A live tenant now wins; at worst a deletion during the copy is lost.

A first version recorded former holders beside the bindings, and lost one when the stale binding still selected it. They now follow the bindings.

## Measured

`go test ./test/mirror -run XXX -bench 'Recovery$' -benchtime 1x`: 2,000 tenants of 100 kB, one emulator with the S3 profile, three new nodes, on 6 to 10 cores of a shared 32-core machine. Seconds in three runs:

| | | | |
|-|-|-|-|
| First pass of the mirror | 24.0 | 24.7 | 23.8 |
| `cluster recover` | 13.8 | 16.9 | 15.3 |
| From its start until the nodes are ready | 17.8 | 20.1 | 21.4 |
| Until every tenant has acknowledged a write | 35.6 | 38.4 | 39.5 |

Three later runs, on 8 cores of a busier machine, had every tenant written after 91.5, 38.2 and 44.3 s. In the first, the nodes were ready after 20.7 s as in the others, while the machine's load average was 290; its cause was not found. From MinIO to SeaweedFS it took 36.2 s, once.

The disaster test also passed once from MinIO to SeaweedFS, and the live copy once with e1eab94 as the original. Nine planted bugs, one for each guard that has a test of its own, all failed their tests.

The design added about 3,400 lines without tests. It removed only the key table of `inspect` and `RepairCopiedName`; [the cluster record](cluster-record.md) has the deletion that it allows.

## Rules in detail

The mirror copies a manifest's objects, then the manifest cut at its compacted position, then its name. It also follows each stream through consecutive slots, never past a seal, and stores the pieces of many packs in one object. A mirrored tenant is its manifest and the pieces that continue that by txid and checksum; a closed time counts only if they reach its head. Packs announce manifest changes, and a listing of the witnesses finds what a crash has dropped. Each write is conditional and follows a check of both cluster records. A recovery or promotion changes a record and then rewrites every manifest, which fences a paused mirror. Recovery gives all tenants to one abandoned stream, from which new nodes claim them as in a failover. `store/layout` lists each kind of object with its copy order and deletion rule.

## Copies by other tools in detail

A copy that another tool has made under load can lack objects, so check it with `--dry-run`, and copy again while a tenant is `damaged`. In such a copy, recovery also reads the packs and replaced segments, and keeps those packs until the retention of their tenants has passed. It checks objects by size, and leaves their content to the new cluster's verification. It refuses a cluster's own bucket, but cannot tell one of release 0.4 or earlier from its copy. A replica that keeps `Last-Modified` looks like the original until you delete its `cluster-anchor.*`.
