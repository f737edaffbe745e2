# Mirrored packs

## Problem

[The first mirror](mirror-and-recovery.md) had only compacted history. With the default `compaction_interval`, a lost region lost about 6 minutes of commits, a fork waited as long, and an idle tenant's times ended at its last compaction.

## Options

Only the first and the last were built. The costs in dollars are the design review's estimates for 20,000 active tenants, not measurements.

| Option | Result |
|-|-|
| Only manifests | About 6 minutes behind, for about $3,700 a month. |
| A shorter `compaction_interval` | Segment and manifest writes for each tenant and interval, in both buckets. |
| Copy each pack and stream index as it is | One PUT for each pack, about $23,000 a month more. The indexes and manifests would have to be copied at one cut across all streams. |
| Nodes write to both buckets | Nodes would hold the mirror's credentials. |
| **Many packs in one object, and an index of the mirror's own for each stream** | Three PUTs for each stream and round. It needs no cut, and nodes pay nothing. Chosen. |

## Design

Every 10 s, a round on a stream reads the packs after its cursor, uploads their pieces as one object (another starts at 16 MiB), and swaps `mirror-streams/<node>/<number>/index`. A bulk transaction's objects get keys of the stream, because a manifest may later reference and delete the originals. The index is the only state.

- **Linking.** A tenant's state is its mirrored manifest and the pieces that continue it by txid and checksum. Txids that a rolled-back source reuses therefore do not mix with the former ones, which become a branch.
- **Seals.** A round reads consecutive slots, and ends at an absent one or a seal. If the source has collected packs meanwhile, the round takes the pieces that the source's index lists, and reads the uncertain ranges from the manifests. That costs a manifest read for each tenant of the stream, also in the first round.
- **Closed time.** It counts only if the reader reaches the head of its run, and only while the writer's clock is not in doubt. A missing piece, a gap or a later owner thus gives `not_backed_up`, never an older state.
- **Deletion.** A piece leaves the index once the mirrored manifest has it, and its object is deleted `--gc-grace` later. An hourly listing finds abandoned uploads.
- **Recovery** compacts the pieces into segments, and then deletes the mirrored streams, unless a tenant is damaged.

`test/mirror/packs_test.go` has the counterexamples.

## Recovery without new snapshots

The generation after a gap used to take a snapshot, so a recovered cluster uploaded every database again. Its base is the same database as its parent's end. So it is now `shared`, and reads its parent's objects, if that parent is undamaged, has an indexed snapshot and only layers, and ends at the compacted position. Otherwise it takes a snapshot as before. The replay budget and retention count both generations as one, so they still cause a snapshot when it is due, and so does a repair.

The recovered manifest also keeps the mirror's branches, and the collector skips their objects. A tombstone first dropped that list, which left each branch's record in the bucket forever.

## Not built

[Announcements](mirror-announcements.md), [substitutes for lost segments](bugs/p40-mirrored-pieces-replace-no-lost-segment.md) and the [deletion of leftovers](mirror-repair-and-scrub.md#leftovers) came later. These limits remain:

- **A large transaction delays the other tenants of its node**, since the round copies it before it swaps the index. Other streams do not wait.
- **No mirrored piece continues a manifest across the gap of an accepted loss.** This was thought to delay a tenant until its next regular compaction. [It does not](bugs/t12-mirror-lag-omitted-reused-txids.md).

## Measured

**One run of 60 s on a busy machine** (32 cores, load average about 40), with a throwaway test: three nodes with default settings, one mirror process, and two emulators with the S3 profile. 60 tenants each inserted 500 bytes about twice a second. No compaction fell into the run, so the counts exclude the copying of segments and manifests.

The loss of the worst tenant is the age of the oldest acknowledged commit that the mirror lacked. In 59 samples it was 1.0 s at least, 6.0 s in the median and **10.2 s at most**. After all processes were killed, `cluster recover` lost 3.8 s.

The nodes published 719 packs. Proxies counted the mirror's answered requests:

| Request | Count | For each pack |
|-|-|-|
| Source: GET of a pack, with 18 of an absent slot and 2 throttled | 740 | 1.03 |
| Source: GET of a stream index | 36 | 0.05 |
| Source: LIST | 53 | 0.07 |
| Both: GET of the cluster record | 312 | 0.43 |
| Target: GET of an index | 73 | 0.10 |
| Target: PUT of data (18) or an index (36) | 54 | 0.075 |
| Total | 1,268 | 1.76 |

Without tests, mirrored packs added 1,261 lines and removed 61. Shared generations and kept branches added 200 and removed 34.
