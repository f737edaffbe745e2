# Figures of the first release: one server

With the `oltp` workload, one server meets its targets for lag, requests, bytes, recovery, and the restore and snapshot of 4 GB. It misses those for **backup CPU, commit latency under interference, p99.9 latency over seven minutes and the median fork time**. Some runs of other workloads also miss **lag and p99 latency**. The targets for idle requests and for the speed of a 60 GB restore are not confirmed. Every sampled restore of Bilberry was exact. [Benchmarks](../docs/operate/performance.md#method) defines the scenarios and metrics.

The `fork` row is from `8b00272`. The other figures are from the first release. In three runs of each release on the same machines, `one-server` now has a lag of 0.47–0.59 s (then 0.43–0.47), a busy p99 of 9.5–12.5 ms (8.9–13.0), 5.1–5.2 write requests/s (4.7) and 391–455 µs of backup CPU (360–454).

A cell is the range of **three runs** unless it says otherwise. A target such as "half" or "3x" is relative to Litestream unless it names another base. Commands are arguments of `bilberry bench`. Settings are the defaults, and the store is the emulator with profile `s3`, not S3. The three nodes, the emulator and the load generator share one AMD EPYC virtual machine and its disk:

- **8 cores**: 32 GB of memory, one machine for each run and nothing else on it. The same SQL took 279 to 566 µs on different machines.
- **32 cores**: 125 GB of memory. "Shared" means that other work ran on it.

Litestream is the unreleased commit `f5caac0`, with the same SQL and emulator profile (add `--litestream PATH`). Its commits have no HTTP, fsync or replica. Rooflines are calculated in the journal: [commit](commit-path.md), [fork](fork-latency.md).

## One server

`one-server` on 8 cores: 50 tenants and 2,500 txn/s, of which one tenant of 1 GB has 2,000. The 60 s columns have six runs, in each of which the systems had the same machine and seed.

| Measure | Target | Bilberry, 60 s | Bilberry, `--duration 7m` | Litestream, 60 s | Litestream at 250 ms, 60 s | Roofline |
|-|-|-|-|-|-|-|
| Lag, s | 0.6, and at most half | 0.48–0.57 | 0.57–0.59 | 2.4–5.7 | 39–54 | 0.51 |
| Write requests/s | 6 | 4.7–4.9 | 5.1 | 53–55 | 155–157 | 4 packs |
| Uploaded bytes/txn | A sixth | 1,018–1,032 | 1,054–1,057 | 9,352–9,894 | 11,877–12,100 | 930 |
| Backup CPU, µs/txn | A third | **318–541** | **390–474** | 336–405 | 512–785 | 78 |
| Busy commit p99, ms | 15 | 8.3–14.5; **once 17.3** | 9.2–10.7 | 3,217–10,437 | 39–186 | 4 (median) |
| Busy commit p99.9, ms | 50 | 14–33 | **55–128** | 3,316–10,576 | 47–280 | |
| Dollars per million commits | | 0.026–0.028 | 0.026–0.027 | 0.157–0.170 | 0.390–0.397 | |

Backup CPU is 0.9 to 1.5 times Litestream's. It includes three fsynced log copies and the whole Go runtime; the journal has [the profile and what we tried](commit-path.md#the-miss-cpu). We have not found the cause of the p99.9 miss.

Litestream's latency is the queue of a writer that cannot keep up. Over seven minutes it acknowledged only 90 to 95% of the commits. At 250 ms it was still behind a minute after that load, which voided all three runs. Release 0.5.10 had a lag of over a minute at either interval, and none of its nine runs is valid: three timed out, three were still behind and three filled the 32 GB disk.

## Workloads

`one-server --workload NAME --size-scale 0.2 --duration 30s` on 8 cores. Bilberry made 4.5 to 5.8 write requests a second.

| Workload | Runs | Lag, s | Busy p99, ms | Uploaded bytes/txn | Backup CPU, µs/txn | Dollars per million |
|-|-|-|-|-|-|-|
| `append` | 6 | 0.44–0.63 | 9–31 | 318–329 | 318–473 | 0.016–0.018 |
| Litestream | 6 | 1.7–4.4 | 17–26 | 354–480 | 122–172 | 0.10–0.11 |
| at 250 ms | 3 | 1.5–1.7 | 14–17 | 597–602 | 343–382 | 0.32 |
| `indexed` | 6 | 0.47–0.59 | 10–14 | 2,099–2,197 | 415–518 | 0.041–0.042 |
| Litestream | 6 | 2.5–4.1 | 11,747–11,821 | 18,177–19,893 | 410–512 | 0.18–0.20 |
| at 250 ms | 3 | 33.4–35.3 | 7,098–8,593 | 21,901–22,797 | 696–705 | 0.40 |
| `queue` | 6 | 0.43–0.62 | 9–20 | 2,948–3,022 | 764–986 | 0.063–0.066 |
| Litestream | 3 | 2.1–3.8 | 137–232 | 4,088–4,533 | 427–546 | 0.23 |
| `large-values` | 3 | 0.56–0.63 | 16–20 | 110,386–112,653 | 14,500–16,815 | 1.84–1.87 |
| Litestream | 3 | 1.6–2.8 | 13–41 | 119,466–132,705 | 4,225–4,759 | 2.07–2.27 |
| `search` (held out) | 6 | 0.45–0.76 | 80–202 | 40,665–45,492 | 2,578–4,308 | 0.61–0.63 |
| Litestream | 6 | 1.6–3.0 | 59–114 | 51,240–65,897 | 1,156–1,982 | 0.87–1.12 |
| at 250 ms | 3 | 1.6–3.3 | 75–83 | 74,116–81,428 | 2,636–2,865 | 1.54–1.61 |
| `counters` (held out) | 6 | 0.48–0.55 | 8–16 | 254–260 | 389–797 | 0.026–0.031 |
| Litestream | 6 | 1.7–2.8 | 67–212 | 3,498–3,749 | 241–461 | 0.23 |
| at 250 ms | 3 | 11.9–13.5 | 31–42 | 3,975–4,067 | 697–839 | 0.56 |

**Lag exceeded 0.6 s in 10 of our 33 runs**, and p99 exceeded 15 ms in 14. Only `indexed` and `counters` upload under a sixth of Litestream's bytes. On `indexed`, Litestream's defaults acknowledged 84 to 89% of the commits. Three further runs each of our `large-values` and Litestream's `queue` were interrupted by the time limit of their batch.

## Restore, snapshot and fork

The first three rows are from 32 shared cores, and the others from 8 cores.

| Command and measure | Target | Bilberry | Litestream | Roofline |
|-|-|-|-|-|
| `restore`: 4 GB, verified | 3x, or 80% of the disk; 1 GB of memory | 1,219–1,292 MB/s; 219 MB | 118 MB/s (two runs) | Disk in those runs: 692–1,521 MB/s, buffered |
| `restore`: snapshot | 4x; 512 MB of memory | 684–955 MB/s; 396–420 MB | 86–89 MB/s (two runs) | 2,100 MB/s on 40 connections |
| `make test-large`: restore of 60 GB to tmpfs | As for 4 GB | 794–1,000 MB/s; 486–557 MB (two runs) | Not run | Not measured |
| `worst-point --duration 8m` | 3x the snapshot + 1 s | 2.0–2.3 s; 1.9–2.2 s after compaction | Not exact | Snapshot alone: 0.95–1.04 s |
| `fork`: 10 MB, to the first write | p50 0.5 s; p99 1.5 s | **0.81–0.88 s**; 1.15–1.39 s | No fork | 0.38–0.46 s |

A fourth `restore` run, on the overloaded machine, gave 839 and 346 MB/s against 116 and 76.

## Faults and idle tenants

8 cores, except `machine-loss` (32 shared cores).

| Command and measure | Target | Bilberry | Litestream | Roofline |
|-|-|-|-|-|
| `outage`: lag under 2 s again | 5 s | 2.0–2.1 s | 88–108 s (six runs); at 250 ms, not within the run | 1.4 s: 65 MB on one connection |
| `restart`: upload | The unshipped log | 0.19 MB; two runs also compacted 25 MB | 984–2,632 MB (six runs) | |
| `machine-loss`: tail published | 5 s; no write lost | 2.6–2.7 s; none lost | Loses its tail | |
| `machine-loss`: last steady tenant writable | 15 s | 13.5–14.4 s | No failover | `failover_timeout`: 10 s |
| `idle --duration 30s`: resident memory per tenant | 50 KB | 27–30 KB | Not run | |
| `idle --duration 30s`: requests of 2,500 tenants | Verification only | **21 writes/s** | Not run | |

Eight minutes after their last commit, the idle tenants' segments and manifests were still being uploaded, so these runs do not show the idle state. [Density](first-release-fleet-figures.md#density) has one run, with smaller tenants, that does.

## Slowest requests

The busy tenant's commits, on 8 cores. Checkpoints run throughout every scenario.

| Command | Lag, s | p99, ms | p99.9, ms | Litestream: lag, s; p99, ms |
|-|-|-|-|-|
| Target | 0.6 | 15 | 50 | |
| `during-snapshot`, in the 3 to 4 s of a requested 1 GB snapshot | 0.47–0.54 | **28–30** | 37–41 | |
| `make test-large`: a 60 GB snapshot through faults and two kills. One run on 32 shared cores; the second half of each of three processes | 0.58 (its neighbours) | **64–234** | **102–383** | |
| `bulk --duration 30s`, during a neighbour's 256 MB transaction (six runs) | 0.46–0.57 | **26–54** | **43–81** | 2.4–3.0; 516–6,205 |
| `cpu-starvation --duration 30s` (six runs) | 0.52–0.59; **once 0.70** | **87–230** | **160–316** | 2.4–3.6; 2,146–10,945 (five runs) |
| `machine-loss` (32 shared cores), failover included | 15.5–15.7 | 11,690–12,550 | 12,394–13,173 | |

The bulk transaction's own lag was 0.4 to 1.1 s, against 7.1 to 9.1 s. With the queues after its restarts, the 60 GB run had a p99 of up to 503 ms and its neighbours a lag of 3.7 s. [Another run](large-tenants.md), on an overloaded machine, failed because 5.5% of its transactions were refused or not sent.

## Maximum throughput

`throughput --duration 10s --start-rate R` on 32 cores. For 2 and 8, add `--cores N` and start it with `taskset -c 8-31`. The machine was shared except in the last run of each row. Steps of 10 s do not show sustained compaction.

| Cores | R | Sustained txn/s, each run | Cores used | Roofline at that CPU per transaction | Offered twice as much: acknowledged txn/s; lag, s |
|-|-|-|-|-|-|
| 2 | 6000 | 5,250; 4,500; 6,000 | 1.3–1.8 | 6,300–7,000 | 6,286–8,999; 0.66–1.33 |
| 8 | 16000 | 20,000; 22,000; 20,000 | 6.2–6.5 | 25,000–27,000 | 20,307–25,450; 0.72–0.77 |
| 32 | 32000 | 40,000; 52,000; 36,000; 44,000 | 16–19 | 68,000–97,000 | 35,190–61,811; 0.62–0.78 |

CPU limits 2 and 8 cores. On 32, the tenants' write locks do: a database has one writer, and the busiest takes 8% of the load. They had 91% of the blocked time in one profile at 56,000 txn/s. In overload the node refused requests with `rate_limited` and failed none, but p99 latency passed 5 s.

## The fleet

[The fleet](first-release-fleet-figures.md) has the run of 400 nodes and 20,000 tenants, with its cost, faults and [misses](first-release-fleet-figures.md#misses).
