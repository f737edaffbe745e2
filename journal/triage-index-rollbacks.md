# Nodes that stayed unavailable after an index rollback

Five seeds of a campaign of the whole-node simulation ended with a node that was not ready, or had exited, after both copies of its stream index were rolled back.

| Seed | Cause | Fix |
|-|-|-|
| 9760, 17794 | The owner had collected its newest packs. A replica sealed the old index in the slot of one of them, so the owner refused the store as an outdated copy at every start. | 1, 2 |
| 7678 | The same. The operator then put the open index back, but the replicas had removed their logs after the seal, so no recovery had a quorum. | 1, 2 |
| 15547 | The index went back to sealed epoch 1, and every pack of epoch 2 was collected. A peer abandoned epoch 1. The rest is as in 7678. | 1 |
| 18643 | A live writer in epoch 2 read an open index of epoch 1, took the other writer id for a fence, and exited. | 3 |

A second campaign without these fixes found two more: 17027 has the cause of 9760, and 2904 that of 18643.

## Fixes

1. The pack at the stored mark is not released until the mark advances. The earlier repair of rollbacks assumed that packs show a stream's end, but a stream without tenants writes no heartbeats, and had no pack after `gc_grace`. This costs one pack of about 90 bytes per quiet stream.
2. A recovery lists the packs above the mark, concurrently with its reads. The reads alone stop after one batch of absent slots, and would miss the kept pack after a longer run of collected ones.
3. A writer treats an index of an earlier epoch, unless it is abandoned, like a lost one: it confirms a pack, which shows that its epoch has no seal, and rewrites the index.

Relaxing the owner's check of the store was rejected: a seal in the slot of a missing pack is also what a recovery on an outdated copy of the bucket writes.

Each fix has a test in `internal/log/stream/index_rollback_test.go` that failed first. The five seeds pass, which is weak evidence, because any added request changes a seed's schedule.

## Review of the abandonment marker

Three windows allowed two owners after a rollback to the sealed index:

- The marker's PUT failed, as it did in seed 7678, and other nodes claimed on the index alone. A claimer now stores a missing marker.
- The owner reopened the stream before that PUT. A claimer now needs an abandoned index that it read *after* it saw the marker.
- The abandonment, a claim and the rollback all fell between the owner's check of the marker and its index write. The owner now checks again *after* that write.

So each side writes first and then reads the other's object, and at least one sees the other. This costs one HEAD per restart, and one before each index read for a claim, which a node shares between the tenants of a stream. The latency was not measured.

The first release ignores the marker. It lists `packs/`, and `streams/<node>/` only for stream numbers; this was read in its source, not run. It neither writes nor checks the marker, so the protection is complete only when the owner and the claimers are upgraded. If such an owner reopens a stream that has a marker, its first restart after the upgrade fails the stream over.

## Left

- A rollback together with the loss of the kept pack, or with a stale listing, can still end as seed 9760 did. The node then needs an empty `data_dir`.
- Putting an index back after its replicas have sealed an older version still needs `accept-loss`.

## One failed fsync emptied a log copy

Seeds 10085 and 18100 of an earlier campaign lost the quorum with one damaged disk and one failed fsync on another. They were first taken for false reports, and the simulation was narrowed to one of the two faults per round. That restriction is removed.

| Seed | Cause | Fix |
|-|-|-|
| 10085 | An fsync failed while the owner loaded its log, and the process cached the copy as empty. | A load gets three attempts, and the next request repeats a failed one. |
| 18100 | A member discarded its whole copy after the failed fsync of an append. That guard predates `logfile.Open` rewriting the frames that are not known to be durable. | The guard is removed, and the reload gets three attempts. |

A copy whose load keeps failing still counts as empty. Otherwise its node could not start, and the leader could not reset it.

## A shutdown waited for the end of a store outage

In seed 9331 a node that could not reach the store never returned from `node.Run`. Its recovery of another node's log held the time recorder's mutex and retried until the replication service stopped. That stop follows the shutdown's own flush, which waited for the mutex beyond its timeout. The wait now ends with its context.
