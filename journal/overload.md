# Maximum throughput, and overload

## Problem

Beyond its capacity a node queued up to `max_requests` (8,192) requests, and backup lag rose to 3 s on two cores. Goroutines have no priorities, so the log and the stream writer waited behind every runnable request at each of their steps.

## Capacity

`bilberry bench throughput --size-scale 0.05 --duration 5s --warm-up 2s --cores N`, on an otherwise idle 32-core virtual machine that also ran the replicas, the emulator and the load generator. The steps are too short to show sustained compaction, and the rows for 8 and 32 cores are single runs.

| Cores | Sustained txn/s | Cores used | CPU per transaction | Limit |
|-|-|-|-|-|
| 2 | 8,250; 8,250; 9,000; 9,000 | 1.8 | 205 to 220 µs | CPU: 2 cores / 205 µs is 9,750 txn/s |
| 8 | 26,000 | 6.2 | 236 µs | Queues of single tenants. CPU would allow 34,000 |
| 32 | 20,000 | 7.9 | 396 µs | Not CPU; see below |
| 32, commits without the leader's mutex | 22,500 | 8.1 | 361 µs | The same |

32 cores were slower than 8. An execution trace at 24,000 txn/s, on a shared machine, showed 75% of channel waits at the tenants' write locks. Of the mutex waits, 43% were requests that a group commit had woken and that retook the log leader's mutex, which each append also needed while it held a write lock. Appends and durability waits now use atomic values instead. That lowered p99 at 22,500 txn/s from 512 to 63 ms, but a run at 40,000 offered acknowledged 22,100 txn/s against 27,600 before, so a gain in throughput is not shown. The node log's mutex was next in the trace, at 32%, but it was not the limit.

`runtime.Gosched` after releasing the write lock, to keep the next writer on the same core, was worse: in three simultaneous pairs of one-server runs on a contended machine, SQL took 364, 286 and 302 µs against 321, 271 and 283 µs.

## Channel locks

A mutex profile at 32,000 txn/s put 87% of the delay in runtime locks, nearly all in the `select` that waits for a group commit. Every waiter locked the same two channels before it slept and again after it woke. Waiters now share 32 channels, and a stopping leader wakes them through those.

Acknowledged txn/s in steps of 6 s with `--size-scale 0.05`, on 32 cores at a load average of 14 to 30:

| Offered txn/s | Before | **32 channels** | Also `GOGC=400` | Also the log's end offset without its mutex |
|-|-|-|-|-|
| 32,000 | 25,082; 23,857 | 26,465; 31,780 | 31,982 | |
| 44,000 | 24,741 | 43,991; 43,967 | | 43,744; 41,406 |
| 60,000 | | 54,153 | | 18,869 |

Neither further change showed a gain, so neither was kept. In the run with 18,869 the generator was itself 167 ms late at p99. [Performance](first-release-figures.md#maximum-throughput) has the current capacity.

## Options

A [queue](admission-queue.md) has since replaced the choice below.

Two cores, one run each. Cells are lag, acknowledged txn/s and p99 latency. No request failed with anything but `rate_limited`, and every sampled restore was exact.

| Admission | 12,000 txn/s offered | Twice the sustained rate |
|-|-|-|
| `max_requests` of 8,192 alone | 3.48 s; 7,589; 1,722 ms | 2.87 s; 9,672; 1,489 ms |
| `max_requests` of 1,024 | 0.62 s; 9,775; 253 ms | 1.09 s; 6,914; 652 ms |
| Above 1,024, refuse while a probe goroutine has waited 25 ms | 0.95 s; 7,432; 401 ms | 1.83 s; 6,163; 1,154 ms |
| **The same, for as long again after the probe ran, and only for tenants above an equal share** | 0.68 s; 10,261; 305 ms | 1.59 s; 6,175; 912 ms |

Refusing is not free: the node still reads each request, so it acknowledges less than with a long queue. Lag comes first.

A low fixed limit would also refuse when the CPU is idle: after a disk stall of 0.4 s at 2,500 txn/s, or with `acknowledge=store`. The probe distinguishes those cases. Its first version forgot each result at once and so admitted everything for the next 25 ms, and it refused quiet tenants because of one busy tenant's queue.

A host that starves the node of CPU also causes refusals. On a machine with a load average of 150 to 300, the one-server scenario had up to 6% of its commits refused.

**Wrong guess.** The first run showed 1,411 acknowledged txn/s at twice the capacity, which looked like a collapse. A profile of a repeat showed that other processes had left the node 0.46 of its two cores.
