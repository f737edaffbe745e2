# Purge

## Problem

An operator deleted a tenant, set its retention to 1 s and waited. The bucket lost the data, but three nodes' logs still had it 13 minutes later: a log frees whole files, and never its last one. With the default settings, shared packs and a mirror's bundles would have kept it for another 100 minutes, and a quarantined log for ever.

## The record

A purge is an expiry with `purged_at` in the tombstone. One compare-and-swap decides it against a pin, a mark and an undeletion, and the witness and the final bound already protect a tombstone from a rollback. A separate record would have had to be written before the tombstone, when a fork can still refuse the purge, or after it, when a crash can lose it. Two kinds of notice exist, but only as hints: for a node that did not answer, and for the mirror's streams.

## Shared data

| Data | Option | Result |
|-|-|-|
| Packs | Rewrite them without the tenant | Breaks immutability, and every offset in an index or a reader's plan. Not built. |
| | **Compact the neighbours, then collect after 1 s** | The existing proof. The neighbours lose the hour in which a pack can still repair its segment, as with a short `gc_grace`. |
| Logs | Overwrite frames in place | A torn write damages a neighbour's frame, and the copies differ. Not built, except by rename in the quarantine, which no node reads. |
| | Let a replica drop released frames, as under low disk space | The loss of a pack and the owner's disk together would lose commits. Not built. |
| | **Rotate the file, compact, and trim by the usual rules** | One new operation: a file with only a header. Relocation moves what a neighbour still needs. |
| Mirror bundles | Wait for the source to compact them | Depends on another process, and leaves them in the garbage for an hour. |
| | **Copy the neighbours' pieces to a new bundle** | The old one becomes garbage that is due at once, in the swap that records the purge. |
| Everything | A key for each tenant | The best answer, also for versioned buckets and freed blocks. It needs client-side encryption. |

## Finding the holders

No record names every former owner, replica, learner and standby, and keeping one would cost every change of a replica set. So a purge asks every node, and each searches its log files for the tenant's id. A node without a match does nothing else. The search reads bytes and not entries, so it also finds void records and those after a damaged frame.

Reading every pack would take up to 24,000 GETs on a busy node. The writer instead remembers each tenant's last pack, one map write for each piece. Packs of earlier epochs count as candidates. The candidates that remain after the collection are read, so a pack that only a neighbour needs fails no purge.

## Measurements

Four nodes, a following mirror and MinIO, all with TLS, on one machine at a load average of 65 to 140. The purged tenant had lived on two or three nodes, beside 64 neighbours. Times are those of the command.

| Case | Time |
|-|-|
| Idle | 1.76, 1.98 and 1.79 s, of which 1 s is the shortest grace period |
| 615 commits/s of 1 KB, skewed | 4.6, 6.9 and 6.1 s |
| 1,000 neighbours, each with an uncompacted commit | 4.1 and 7.2 s; 6.5 s for a tenant of 320 MB with 1.2 GB of log files |
| One node killed | 2.0 s. The mirror was clean 14 s later, and the node 3 s after its start. |
| Repetition | 0.46 s |

During the busy purges the neighbours' commits took 32 ms at the median and 156 ms at p99, against 20 and 69 ms between them. None failed, and all 64 restored with every acknowledged row from both buckets.

## What failed

- **Removed files came back after a power loss.** The collectors do not fsync a directory after removing from it, since a returning file is only collected again. A receipt must, so each searched directory is fsynced.
- **A paused former owner rebuilt the tenant in an emptied bucket.** It asks the others whether the tenant has had a later owner, and they had forgotten it with the tombstone's unload. Each process now remembers the purges that it has seen.
- **A tombstone without garbage depended on a listing.** The simulation's stale listing left a segment behind a complete receipt. The tombstone now lists every referenced object.
- **A restore that had read the manifest before the purge gave a wrong txid for a time.** It reads the manifest again for uncertain ranges, found the tombstone, which has none, and took the time for certain. An expiry had the same flaw, for a reader that was suspended for a whole retention. The reader now fails with `point_expired`.
