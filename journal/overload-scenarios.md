# Overload scenarios

## Problem

The overload faults (o1 to o10) were known from one-off scripts. They needed repeatable tests, written by someone who wrote none of the fixes, under a real memory limit.

## Design

- A Go test package instead of `bilberry bench` scenarios, because it needs root for a cgroup and tmpfs mounts. A launcher script applies the limits before the node starts, since the node derives its defaults from them.
- Neighbors are an open loop, so a stall counts against every commit scheduled in it. Two use a tenant token and a new connection for each request: a pooled client with the admin token would hide a full listener.
- "Quick refusal" had no number. It is 5 s at p99, and a reset connection is not a refusal.

## Before and after

Before is the tree just before the first fix. After is cef7672 or d3c1cf7, except as noted. Single runs, two at a time on eight cores that shared the peers' and the generator's cores, on a disk and a machine that others used (load average 55 to 220). The control gave p99 23 and 12 ms, and lag 0.46 and 0.49 s.

| Fault | Before | After: neighbor p99, lag |
|-|-|-|
| o1 | Killed at 4 GB; 1,631 of 2,761 neighbor commits failed | 22 ms, 0.46 s; cursor 19 ms, 0.44 s; forwarded 24 ms, 0.52 s |
| o2, `SELECT 1` and empty steps | Killed, both | 35 ms, 0.44 s; 20 ms, 0.54 s |
| o3 | Fenced; p99 15 s; no scan completed | 25 ms, 0.53 s; 159 scans completed, 430 timed out |
| o4 | Never recovered | Never recovered at 08a55ab, with only the retry budget; 23 s with the back-off |
| o5, forks and `INSERT` | 0 bytes free; 1,508 and 647 neighbor commits refused | 47 ms, 0.52 s; 12 ms, 0.48 s |
| o6 | Deletion freed nothing in 30 s. The slow fill never reached a lasting refusal, so the refused `DELETE` was not reproduced | Freed in 10.1 and 8.7 s; 47 ms, **0.70 s**; then 45 ms, 0.55 s |
| o7 | The epoch ended; p99 8 s; 11 health checks failed | 49.95 ms, 0.51 s |
| o8, streams | p99 29 s | 19 ms, 0.51 s |
| o8, uploads | 594 neighbor commits refused | No error; **1,032 ms** (one stall of 1.2 s, cause unknown, while the 50-node scenario used the same disk); then 17 ms |
| o9, slow store | Move over 120 s, failover over 180 s | 61 s and 70 s (db1e3fb) |
| o9, backlog | Restart 23.7 s | **Failover 37 s** (08a55ab); not fixed |
| o10, listing | 5.7 to 7.1 s | 0.56 to 0.83 s (08a55ab) |
| o10, long statement | Not run; no header existed | 46 s; an owner token is refused (66eee89) |
| Ten times the capacity | Passed, but with a saturated generator | 0 s in all three forms (08a55ab) |

## What the variations found

- The first scheduler gave all 512 scans equal slices, so none completed in 30 s. Fixed.
- `BulkWrites` got neighbors refused with `backlog_full`. Fixed, but their latency still misses the limit.
- At the connection limit, eviction raced with the next request: 14,229 commits, 42 of them quiet tenants', had an unknown outcome. After be6a3d6: 453 and 1.
- Still over a limit, without neighbor errors: the bold rows of [the benchmarks](../docs/operate/performance.md#overload). On earlier commits, and not repeated: `Scans/many_tenants` 58 ms, `Scans/sorts` 91 ms with refusals after 7.3 s, `Transfers/slow_exports` 103 ms, `IdleConnections/keep_alive` 694 ms (789 ms before its load began), and lag of 0.60 and 0.61 s in `Imports` and `UnboundedStatements/eight_tenants`.
- Never run: `SlowReaders/one_value`, `LargeBatches/{cursor,requests,conditions}`, `StalledUploads/declared_length`, `Transfers/exports`, `LargeBacklog/same_node`.

## Errors in the scenarios

- Offering 74,000 txn/s saturated the generator: it dispatched 14 s late. It now drops arrivals while 9,000 requests are unanswered. A node cannot read ten times its capacity of cheap requests, so `costly_transactions` was added, which delivers all of them.
- The proof that a disk scenario applied its load was 512 MiB used. A transaction now reserves four times its pages and is refused after 301 to 418 MiB, so the proof is 256 MiB, with the refusal itself. The limit on free space is unchanged.
- `PROTOCOL_ERROR` for a malformed batch and `SQLITE_FULL` in `BulkWrites` are documented answers that the first version rejected.

## Figures at 8b00272

The figures are from a shared AMD EPYC virtual machine on which two scenarios ran at a time. Each value is one run,
and bold ones miss a limit. In none of these runs did a quiet tenant get an error, and no node was fenced.

| Scenario | Load | p99 (ms) | Lag (s) | Peak memory (MB) |
|-|-|-|-|-|
| `NoOverload` | None | 12 | 0.49 | 66 |
| `SlowReaders/pipeline` | 400 clients read 31 MB at 1 MB/s | 22 | 0.46 | 1,478 |
| `SlowReaders/many_tenants` | The same with 12 MB, on 40 tenants | **99** | **0.61** | 2,330 |
| `LargeBatches/select` | 8 clients send 33 MB of steps, which is refused | 35 | 0.44 | 670 |
| `LargeBatches/accepted` | The same with 239,000 steps, which run | **143** | 0.47 | 1,120 |
| `Scans/four_tenants` | 512 clients scan 50 MB | 25 | 0.53 | 414 |
| `Scans/one_instruction` | 512 clients run a quadratic `LIKE` | **250** | 0.47 | 142 |
| `Forks` | 100 forks of 100 MB | 47 | 0.52 | 306 |
| `UnboundedStatements/insert` | An endless `INSERT` | 12 | 0.48 | 90 |
| `TenantAtDiskLimit` | Fills the disk, then `DELETE`, `DROP` and deletion | 47; 45 | **0.70**; 0.55 | 477 |
| `BulkWrites` | 64 clients commit 4 MB | **116** | **0.88** | 819 |
| `IdleConnections/silent` | 5,000 connections for 4,096 descriptors | 49.95 | 0.51 | 118 |
| `UnclosedStreams/pragma` | 128 clients abandon streams | 19 | 0.51 | 325 |
| `StalledUploads/chunked` | 16 bodies stop after 68 KB | **1,032**; 17 | 0.50; 0.54 | 73 |
| `StalledUploads/many_tenants` | 512 bodies stop after 8 MB; one health check failed | **2,632** | **3.24** | 2,297 |
| `Transfers/downloads` | 200 clients download 20 MB | **156** | **0.61** | 109 |

The remaining scenarios measure a duration, and also check the restores.

| Scenario | Measures | Limit | Result |
|-|-|-|-|
| `TenTimesCapacity` | Time until lag is under 2 s, after 60 s at ten times the measured capacity | 30 s | 0 s |
| `FiftyNodesOnOneCore` | The same, after bursts on 50 nodes that share one core with the emulator | 30 s | 23 s |
| `SlowStore` | A move, and a failover, at 2 s for each store request | 120 s | 61 s, 70 s |
| `LargeBacklog/failover` | Time until a tiny tenant is backed up again, beside a backlog of 2.7 GB | 20 s | **37 s** |
| `ListingAfterDeletions` | A listing of 4 tenants after 3,180 deletions | 1 s | 0.56 to 0.83 s |
| `LongStatement` | An index build that the admin token allows to exceed `query_timeout` | completes | 46 s |

`TenTimesCapacity` drops an arrival while 9,000 requests are unanswered, so only `costly_transactions` delivers all
of its load; `two_cores` delivers about twice the capacity. Quiet tenants can be refused during that overload.
