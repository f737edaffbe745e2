# An hour on separate machines

## Questions that one machine cannot answer

Processes on one machine share its page cache, so killing one loses no unsynced write, and a frozen process is not a silent network. No run of this release has lasted long enough for history to expire.

1. Do memory, descriptors, disk use, CPU, store requests, stored bytes, lag and mirror lag level off, with 2,500 tenants a node and no operator?
2. Does every acknowledged write survive a rolling upgrade from 0.4, a power loss of one and of all nodes, a silent zone and a store outage, and does the cluster return to its level after each?

Six nodes are the fewest that leave a log two replicas, and a choice of them, after the loss of one of three zones.

## Answers

**No acknowledged write was lost, and the cluster recovered from each fault without an operator. It missed its targets** for the acknowledged share (96.4% over the hour, against 99.9%), for lag (a p99 of 0.7 to 0.9 s without faults, against 0.5 s) and for the time to recover.

Descriptors, logs, CPU, store requests, stored bytes and both lags levelled off. **Memory, the number of stored objects and the balance of the tenants did not.**

## Conditions

One run. It started on 0.4 (`e1eab94`), and was upgraded to `bdbdb433`, which has neither of the fixes below.

- Six nodes in three zones, each on a virtual machine with 4 cores, 16 GB and a disk of 8 GiB. Clients and nodes used TLS; the emulators have none. Each request entered at a random node, and nothing was placed by hand.
- The store and the mirror's store were two emulators each, with profile `s3` and `--partition-depth 2`. They and the mirror process had machines of their own, whose power was not cut.
- 15,000 tenants of 100 kB, or 5 MB for the busiest, used all eight workloads. 750 committed at a time, at up to 300 txn/s, and a fifth of those changed each minute. **The two large tenants had 2 GB, not 5**, so that they and their standbys fit after the loss of a zone. Each ran 200 txn/s.
- Each second, one tenant was imported and one forked. Each wrote for 10 s, was compared with the record, and was deleted.
- `retention` was 600 s, `compaction_interval` 60 s, `gc_grace` and `dormant_after` 120 s, and `verify_interval` 4 h. `max_log_bytes` and `standby_size_bytes` were 1 GiB.
- **The hosts were contended.** They took up to 68% of one node's machine in a minute, and over 30% from three others for minutes at a time. Traffic went through tunnels in user space.

`bilberry bench` has one workload in a run, verifies a sample at its end, and keeps its record in memory. The generator was therefore a separate program on that command's client and workloads, which is not in the repository. It wrote each request's outcome to a file, and repeated no commit. With one refusal in that file changed to an acknowledgement, all three final comparisons failed.

## Exactness

| Check | Result |
|-|-|
| After the load: the export of all 9,607 written tenants and 521 others, and the same txid from the store and from the mirror | The three files were byte-identical. Each had every one of its tenant's acknowledged commits once, 9,828,792 in all, and no refused one. |
| Under load: txids of 30 s to 7 minutes earlier, against the record, and about half also against an export's bytes | 3,204 from the store and 2,558 from the mirror, all exact. 82 attempts were repeated after a fault had refused them. |
| Short-lived tenants and forks, before their deletion | 6,871, all equal to the record |
| `bilberry check --cluster`, for 3 minutes across the power loss of all nodes | Passed, with 6,534 acknowledged writes and 1,312 restores |

Timestamps were restored only by the checker. No node exited by itself.

## The hour

Latency and lag are medians of the 10 s windows. Lag is the p99 of the tenants' maxima, from positions that were polled every 200 ms. A tenant that is not loaded has no position, so lag is overstated after a start.

| Minutes | Event | Acknowledged, of about 2,900 txn/s | Commit p50; p99, ms | Lag; its maximum, s | Recovery |
|-|-|-|-|-|-|
| 0–2 | 0.4 | 100% | 17; 180 | 0.78; 1.3 | |
| 2–6 | Rolling upgrade | **96.9%** | 31; 1,900 | 1.1; 19 | A node stopped in 2 to 5 s, and was ready **16 to 31 s** after its start |
| 6–25 | None; the mirror starts | 99.97% | 37; 400 | 0.92; 3.7 | The mirror's first copy took 10 minutes |
| 25–26 | Power loss of one node, for 60 s | 96.8% | 47; 1,900 | 1.4; 5.3 | Its 2,520 tenants had owners after **22 to 32 s** |
| 27–31 | That node is back; a host takes up to 49% from an owner of a large tenant | **94.5%** | 41; 2,200 | 1.7; 2.5 | None before the next fault |
| 31–35 | Power loss of all nodes, for 10 s | **70%** | 41; 2,500 | 2.8; 171 | Commits resumed within 12 s of the start. Five nodes had loaded their tenants after about 80 s, and **the starved one after 170 s**. Creations and forks were refused for 70 s. |
| 35–39 | None | 100% | 24; 180 | 0.68; 2.0 | |
| 39–41 | A silent zone, for 120 s | **75%** | 59; 2,200 | 0.92; 6.7 | Its 5,300 tenants had owners after **27 to 37 s**. Busy tenants got `rate_limited` for 105 s. |
| 41–45 | None | 100% | 21; 190 | 0.67; 2.1 | |
| 45–47 | A silent store, for 90 s | 99.7% | 30; 210 | 91 at most | The backlog was published within 15 s, and the mirror was current within a minute |
| 48–60 | None | 100% | 22; 150 | 0.68; 2.3 | |

Nine in ten of the 376,000 failed commits were `rate_limited` for lack of CPU. 7,920 had an unknown outcome.

## Levels

History first expires after about 20 minutes. By the second period, the faults had left the nodes with 150 to 4,000 tenants each.

| | Minutes 17–25 | Minutes 48–60 | Level? |
|-|-|-|-|
| A node's memory, GB | 0.56–1.04 | 0.82–1.94 | **No.** The block cache grew from at most 163 MB to 430 MB, and was half or more of the live heaps that were profiled. Its limit of 1 GiB was not reached. |
| Descriptors | 511–1,224 | 536–1,302 | Yes |
| Disk, GB | 0.9–3.3 | 0.4–5.7 | It follows the databases and standbys. One node owned both large tenants. |
| CPU, cores | 0.7–1.6 | 0.8–2.0 | Yes. The nodes that received tenants used the most. |
| Store reads; listings; writes a second | 1,500; 140; 330 | 2,900, falling to 1,650; 140; 350 | Yes, once the returned nodes had proved their retired copies |
| Stored bytes, GB | 8.1–10.1 | 8.6–10.7 | Yes, apart from the growth of the databases. The peaks are new generations of the large tenants. |
| Stored objects | 159,000–167,000 | 195,000–209,000 | **No**: about 1,000 more a minute, for 120 deletions. An expired tenant's tombstone and name stay by design, and each change of owner adds records. Packs, segments and snapshots were level. |
| Mirror lag, s; the process's memory, MB | 12–14; 230–320 | 12–14; 240–440 | Yes |

## What was wrong

| Finding | State |
|-|-|
| A node with many tenants [could not reclaim its log](bugs/t300-relocation-fails-on-a-dense-node.md) | Fixed; the run was not repeated |
| An expired tenant [kept its files on a full disk](bugs/t301-expired-tenant-is-not-evicted.md) | Fixed; likewise |
| A start is bound by CPU. After the power loss, the nodes made about 40 more store reads for each tenant than they otherwise do, with hedges and the lookups of entry nodes. They served and refused requests meanwhile. | Not changed. Each load reads the manifest, the records that prove it current, and the name. |
| A node that loses half of its CPU keeps its tenants, and stays an entry node. While it loaded them and compressed a 2 GB snapshot, up to a third of the cluster's commits were refused. | Not changed. [400 nodes](where-the-time-goes.md#what-broke) had the same. |
| Rebalancing moves at most four tenants from a node in 10 s. The returned zone had 1,250 of its 5,000 tenants after 19 minutes. | Not changed. The other nodes carried the load. |

**Wrong guesses.** One node kept 6,900 descriptors for minutes, which looked like a leak. They were the generator's idle connections, and closed later. The refusals of the starved node looked like a collapse of the admission queue, but they ended when its snapshot had, and its host took less.
