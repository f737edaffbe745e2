# The memory and connections of requests

## Problem

One read-only token could end a node. 400 slow readers of a 31 MB result took it past 12 GB in 19 s, and so did eight batches of 33 MB. Idle connections used every descriptor. 128 unclosed streams with a pragma held all connection permits and delayed a write by 30 s. Each body above 64 KiB reserved its declared or the largest size, so 16 stalled uploads refused other tenants' writes. The budgets that existed were constants whose sum exceeded 4 GB.

## Decisions

- **Responses stay in memory.** Nothing may be sent before the session is confirmed, so streaming is not possible, and a spill file would move the problem to the disk. They are built in pooled 64 KiB chunks and charged as they grow. Values are encoded in pieces, because escapes make text up to six times as long.
- **A refusal ends the request's statements.** In `BEGIN; INSERT; SELECT large; COMMIT` without conditions, the `COMMIT` would otherwise follow a `rate_limited` step, and a driver would repeat a committed batch. Results without rows are paid for during decoding.
- **250,000 steps.** The results of more statements exceed the 32 MiB response, so the limit refuses nothing useful.
- **Kept connections hold memory, not permits.** A permit for the writer alone would not have helped reads, DDL or a deferred transaction.
- **Idle SQLite connections have their own bound**, with random eviction. Counted in the tenant's share, they would refuse requests for the sake of a cache.
- **Eviction by owner, then by age.** At 2,800 new connections a second and a capacity of 2,048, age alone would close every connection that is idle for 0.7 s, the peers' included.
- **`TCP_NOTSENT_LOWAT`.** The kernel would otherwise keep megabytes of each unread response after its reservation has ended. Its effect was not measured alone.

## Measurements

`make test-overload`, 2 cores and 4 GB, one run for each row. Other work kept the machine's load average between 40 and 230, so the latencies are upper bounds. No run had a neighbour's error or a fenced node.

| Scenario and change | Peak memory | Neighbour's p99 | Notes |
|-|-|-|-|
| Slow readers, one limit for all work | 1.3 GB | 380 ms (473 ms before the load) | 7 complete responses; refusals took 13 s at p99 |
| The same, new work refused at 5/8 of the share | 1.4 GB | 18 ms | 20 complete responses; refusals took 0.01 s |
| Large batches, memory charged | 1.1 GB | 1,365 ms | 1.64 cores, all for bodies that were refused |
| The same, copied and decoded under the scheduler | 0.7 GB | 167 ms | 1.30 cores |
| The same, arrays copied in pieces | 0.7 GB | 314, 508 and 28 ms | Three runs; no gain shown |
| Slow readers of 40 tenants | 3.0 GB | 767 ms | |
| The same, chunks pooled | 2.6 GB | 1,569 ms | Traced, and other processes used 0.7 of its cores |
| 5,000 silent connections, 4,096 descriptors | 0.1 GB | 32 ms | Lag 0.66 s |
| 5,000 keep-alive connections | 0.2 GB | 70 ms | |

With one limit, all responses grew together and were refused together, just before their end. Opening the last 3/8 of a share in proportion to a request's size lets the advanced ones finish. The price is that a tenant above 5/8 of its share cannot start even a small request.

`BenchmarkPipeline`, alternating, in µs: reads took 9.5, 11.6 and 9.6 before and 10.9, 11.2 and 10.8 after; writes 38.6, 46.2 and 39.4 before and 47.0, 49.3 and 44.7 after, with the same allocations. "After" also has the CPU and disk accounting. A profile puts the reservations at 1.3%, so the rest of the difference is unexplained.

## What failed

- **Wrong guess:** that the garbage collector caused the tail under large batches. `gctrace` showed no pause above 10 ms, and the two execution traces, which missed the slow episodes, showed no stall.
- A refused upload was closed with unread data, and clients saw a reset instead of `rate_limited`. The node now discards the rest first.
- Eviction alone raced with requests. With 9,000 busy connections against a capacity of 8,192, 14,229 commits got an unexpected EOF. A crowded node now sends `Connection: close`, and evicts nothing younger than 250 ms. One later run had 674 such commits, one of them of a quiet tenant, so the race is rarer but remains.
- 512 simultaneous uploads of 8 MB by 16 tenants gave the neighbours a p99 of 2.7 s and one failed health check. The load generator was itself 0.8 s late, and the cause was not found.
- With 40 busy tenants on one CPU slot the neighbours' p99 is far above 50 ms. The trace shows waits of up to 1.7 s for the slot, and at most 77 ms in the log.

## Rules in detail

A node divides the memory of its cgroup (the lower of `memory.max` and `memory.high`), or of the machine if that is less. `bilberry_resource_reserved` and `bilberry_resource_refusals_total` show the use.

| Part | Use | At the limit |
|-|-|-|
| 3/8 | Request bodies, their decoded form, unread responses, forwarded requests, open streams, and the SQLite connections in use with their transactions | `rate_limited`; an import waits |
| 1/8 | Idle SQLite connections with their page caches | Some are closed |
| 1/8, at most 512 MiB | Committed pages that await a checkpoint | From three quarters, writers advance at their checkpoint's pace |
| 1/8, at most 560 MiB | Restores | They queue |
| 1/16, at most 1 GiB | The block cache: indexes and blocks that were read on demand | The least recently used are dropped |
| The rest | Garbage, sockets, backup work and the kernel's page cache | |

- A share is half of what the others leave free. Read-only tokens have their own, so they cannot take what their tenant's writes need, and so has the admin token. The last sixteenth is for requests of up to 1 MiB.
- The Go runtime's memory limit is 3/4 of the memory, less SQLite's heaps. A lower `GOMEMLIMIT` takes precedence.
- Inbound connections get half of `RLIMIT_NOFILE`, and at most one for each 256 KiB of memory. Above 3/4 of that, responses to a tenant with four idle connections carry `Connection: close`. At the limit the node closes the oldest idle connection of the tenant that has the most, once it has been idle for 250 ms; a request sent at that moment fails without an answer. Connections without an authenticated request count as one tenant. A connection is never closed while it runs an authenticated request; a tenant may run those on 3/8 of the connections, and further ones get `rate_limited`.
- A SQLite connection takes four memory mappings. Those in use share 5/8 of `vm.max_map_count`, beyond which statements get `rate_limited`, and idle ones are closed beyond 1/4. The default allows about 10,000 in use, half of them for one tenant. A node reads the limit when it starts.
- A request's header may have 32 KiB and must arrive within 10 s.
- Open databases, forwarded requests and SQLite's temporary files draw on the other half. A node keeps at most one database open for each 16 descriptors of `RLIMIT_NOFILE`. A tenant and its owner-token forks get at most half of those that the others leave. Near the node's limit or at a tenant's, unused databases close after 0.2 s instead of `idle_timeout`. A request waits up to 10 s for that, then gets `unavailable`.
