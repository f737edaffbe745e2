# CPU, bytes and lag of a commit

## Problem

The [baseline](baseline.md) run missed four targets: lag 0.835 s against 0.6, backup CPU 790 µs a transaction against 113, commit p99 38 ms against 15, and 1,475 uploaded bytes against 1,330.

All figures are from `bilberry bench` at 2,500 txn/s on 32-core virtual machines, with one virtual disk for all three log copies.

## Total

`--size-scale 0.2 --duration 30s`, alternating, on a machine that ran nothing else. Every commit was acknowledged and every sampled restore was exact.

| | `baseline` | `4972349` | Target |
|-|-|-|-|
| Lag, s | 0.48, 0.54, 0.47 | 0.54, 0.44, 0.47 | 0.6 |
| Write requests/s | 4.6, 4.7, 4.7 | 4.9, 4.7, 4.7 | 6 |
| Backup CPU, µs/txn | 792, 766, 749 | 310, 306, 318 | 113, missed |
| Cores, three nodes | 2.82, 2.69, 2.66 | 1.52, 1.48, 1.61 | |
| Commit p50, ms | 1.8, 1.7, 1.7 | 5.2, 5.2, 5.3 | |
| Commit p99, ms | 4.4, 4.0, 4.3 | 8.8, 8.9, 9.2 | 15 |
| Commit p99.9, ms | 10.0, 10.6, 10.4 | 13.3, 14.8, 14.5 | 50 |
| Uploaded B/txn, all levels | 1,401, 1,407, 1,402 | 1,004, 985, 989 | 1,330 |
| Dollars per million commits | 0.0304, 0.0303, 0.0299 | 0.0254, 0.0255, 0.0252 | |

So the baseline had missed lag and latency only because its machine was shared. The CPU gain costs 3.5 ms of median latency. Three more pairs, on a machine under heavy and changing load, gave a p99 of 15, 38 and 221 ms before and 616, 316 and 272 ms after.

## Rooflines

| Path | Bound | Reached |
|-|-|-|
| Lag | Pack interval, plus the slowest hedged PUT of a minute (about 235 ms), plus polling: 0.51 s | At the bound, unless the host is starved of CPU |
| Commit latency | Half the commit interval, plus an fsync (1 ms), a round trip and the SQL: about 4 ms | p50 5.5, p99 10.5, p99.9 21 ms at full size on an idle host, one run |
| Bytes | One pack (430 B) and one retained segment (500 B) | At the bound for a busy tenant. Small tenants' bytes are uploaded again for levels 2 and 3 |
| CPU | Capture with warm caches (11 µs), compression twice (22 µs), and three fsyncs per group of 12 (45 µs): 78 µs | About 4 times that |
| Recovery from a 60 s outage | 65 MB at 45 MB/s a connection | 2.4 s in one run, without a change |

## Changes

**Paced group commit.** An fsync costs 200 to 340 µs of CPU here, and groups held two or three commits. Replication, with the wake-ups that it causes, was over half of backup CPU. Groups now start once per `commit_interval`. One 15 s run each, on a host with other guests:

| Interval | Backup CPU, µs | Cores, three nodes | Commit p50, ms |
|-|-|-|-|
| 0 | 711 | 2.84 | 3.4 |
| **5 ms** | 397 | 2.01 | 7.2 |
| 8 ms | 309 | 1.75 | 8.2 |

8 ms leaves too little of the 15 ms budget. A fixed delay would hurt clients that wait for each response, so pacing stops while delays attract no further appends. `BenchmarkLeader` on tmpfs, in µs per commit:

| | One client | 64 clients |
|-|-|-|
| No pacing | 166, 124, 150 | 50, 19, 17 |
| Fixed 5 ms | 5,902, 5,628, 5,741 | 96, 90, 89 |
| **Adaptive 5 ms** | 186, 183, 178 | 30, 21, 24 |

A sequential client on a node with other steady traffic still waits for the interval.

**Large segments move up by reference.** A busy tenant's 16 MiB level-1 segments were rewritten once, only to join three of them. Without that, bytes fell from 1,434 to 952 to 963. The cost is three times as many segments in its manifest, and merged sections that each cover less, so that a generation can end sooner. A run is too short to show that, or the upper levels of small tenants. With five uploads of their 20% of the bytes, the long-run figure would be about 1,240 B (calculated), plus snapshots.

**A second hedge**, at 225 ms. In the [model](write-path-trade-offs.md) it cuts the minutes with lag above 0.6 s from 2.7% to 0.8%, for 0.02 requests/s. That is too rare to see in real runs.

[Overload](overload.md) has the changes for throughput.

## The miss: CPU

Profile at full size on an idle host, with pacing, in µs per transaction:

| Work | µs |
|-|-|
| Go scheduler, for SQL requests too | 78 |
| Log writes and fsyncs, three copies | 45 |
| Replication messages and waits | 41 |
| Capture and log append | 26 |
| Compaction, before segments moved by reference | 25 |
| Checkpoints | 19 |
| Packs | 12 |
| Garbage collection | 12 |
| The benchmark's position polls | 4 |
| Share of the process CPU time that has no Go sample; `perf` shows mostly the runtime's monitor thread | 69 |
| Total | 331 |

At this rate nearly every step wakes an idle virtual core with cold caches. Even `log_replicas=0` measured 215 to 277 µs. Litestream took 342 µs in a run in which Bilberry took 303.

| Tried | Result |
|-|-|
| `O_DIRECT` and `O_DSYNC`, in a loop of 12 KB writes | 279 to 290 µs of CPU a write against 334 to 340: 12 µs a transaction. Not worth aligned buffers and uncached reads. |
| `GOGC=400` | 387 µs against 397, within the noise. |
| `GOMAXPROCS=4` | 325 µs against 397, one run. It would cap throughput and restores. |
| Timer slack of 500 µs, to slow the monitor thread | 210, 171, 174 µs against 225, 185, 186 in simultaneous runs on a saturated host. It must be set before the process starts. |
| zstd's default level; its better level | Retained bytes fall 7% with either, from 478 to 444. Compression takes 52 and 81 µs instead of 22. |

Not built: sending each group to one replica, in turn. It would halve the replicas' work, but a slow replica would then delay commits.

## Wrong guesses

- Lag looked like head-of-line blocking behind a slow PUT. The model showed that 0.835 s is very rare with one hedge, and unchanged shipping code gave 0.45 to 0.55 s in six runs on a machine of its own. The baseline's machine was overloaded.
- Two runs gave a p99 of 61 and 100 ms with pacing against 15 ms without. Run simultaneously, under the same contention, pacing was better each time: 42, 782 and 325 ms against 70, 1,361 and 1,009.
- Three 40 s runs reported 756 to 858 B a transaction, less than one pack and one segment. The benchmark had left out uploads between the end of the load and its final compaction. Corrected, a 40 s run gave 959 B and a 30 s run 991 B, which agrees with the total above.
