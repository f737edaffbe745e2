# How the benchmark measures

All figures here are from single small runs on a shared 32-core host with a load average of 20 to 300. They
justify the method and are not results.

## Record first, compute afterwards

A commit's lag is unknown when it is acknowledged, and fault scenarios ask different questions of the same run.
The generator therefore keeps every attempt and every new position, and package `measure` evaluates them with
no I/O. Shards exchange each tenant's window maxima and not percentiles, so a merged p99 is exact.

## Generator cost

Requests are serialized into a pooled buffer and written directly to a pooled connection. The whole generator,
with polling and export hashing, used 0.53 to 0.58 cores at 2,500 txn/s, and 0.74 at 3,700 txn/s over 10,000
connections. `http.Transport` was not measured. Shards divide the fleet by owner, because division by tenant
would make every generator poll every node 50 times a second.

The first version sent forks to a random node, and after one node of five was killed 6 of 30 forks failed only
because they chose it. Calls now move to another node if no connection can be established.

## Litestream's position

Its txids are capture batches. Polling LIST would add the emulator's latency to its lag and our requests to its
count. A proxy reads the WAL salt and range from each level-0 header, and the writer reads the same two values
from the WAL index after each commit.

With a 250 ms interval, Litestream f5caac0 showed 18 and 28 s of lag for the busy tenant, against 1.4 and 1.5 s
with its defaults. The first guess was a wrong position mapping. Its local directory showed 16 level-0 files a
second, more than one upload at a time can carry at 70 ms each. Neither interval is always the better baseline,
so both are reported.

## Backup CPU

SQL and backup share a process, so a CPU profile divides the process's time. Whatever is not recognized as SQL or
its HTTP counts as backup, the Go scheduler and collector included (190 of 699 µs per transaction in one run).
That overstates backup CPU, and renaming a background function cannot improve it.

## Litestream's initial copies

The load starts after the initial copies at levels 0, 1 and 9. Commit f5caac0 sometimes uploads only the one at
level 9, and the benchmark then waited until its timeout. It now waits at most 10 s for level 0 after the snapshots.

## Scenarios and workloads

| Term | Definition |
|-|-|
| Load | An open loop: each tenant's transactions follow a Poisson schedule, one request each. At most 2,048 are in progress for a tenant and 10,000 for a node; others count as `not_sent`. The report warns if under 99.9% are acknowledged. |
| Latency | From the scheduled time to the acknowledgement |
| Lag | From a commit's acknowledgement until `/v1/positions`, polled every 20 ms, shows it published. Each tenant gives its maximum for each 10 s. The **headline** is the p99 of those in the worst class: `busy`, `steady`, `intermittent`, `large` (10 GB and over) or `new`. |
| Exactness | After the load, sampled points are restored from the store alone, and compared with the generator's record of writes and with live exports. One mismatch voids the run. |
| Retained bytes | Segments after a final compaction, and snapshots other than the first |
| Backup CPU | CPU time of all nodes, less what their profiles attribute to SQL and its HTTP. It includes the three log copies and the whole Go runtime. |
| Dollars | Requests ($5 per million PUT or LIST, $0.40 per million GET or HEAD), 30 days of the retained bytes ($0.023 per GB) and backup CPU ($30 per core-month) |
| Sustained rate | Lag is under 2 s, 99.9% of commits are acknowledged, and p99 latency is under 500 ms. The rate is reduced by the share of CPU time that compacting its commits takes afterwards. |
| Stolen CPU | The part of the machine's runnable time that its host gave to others |

"One server" is 50 tenants on one node, with two more nodes as log replicas. One tenant has 1 GB and 2,000 txn/s. The others have 10 MB and 515 txn/s in all, and every fifth is active for 6 s in 30. `--tenants`, `--rate-scale` and `--size-scale` scale it. `--cores N` restricts the owner to cores 0 to N-1; start the benchmark with `taskset` on the others. `--transport websocket` and `--entry random` or `other` change how SQL reaches the owner.

| `bilberry bench …` | What it does |
|-|-|
| `one-server`, `workloads` | Steady load, with one workload or each |
| `during-snapshot`, `bulk`, `cpu-starvation` | The same beside a snapshot, a neighbour's 256 MB transaction, or two busy loops on each core |
| `outage` | The same through a 60 s store outage |
| `restart` | The longest pause of each tenant's writes while every node restarts in turn, and the bytes uploaded after a SIGKILL. `--size` is that of the busy tenant. |
| `machine-loss` | The time from the loss of the owner until every tenant is writable, and until 90% of the busy tenant's commits take under 250 ms for 5 s. `--silent` freezes the owner instead of killing it. With `--cluster`, fail the first node yourself. |
| `dense-loss`, `zone-loss` | Freezes one node that owns every tenant, or a third of the nodes, while 5% of the tenants commit through random nodes. Times how soon those are writable and all are owned, resumes a node, and checks every acknowledged write. |
| `restore`, `worst-point` | Snapshot and full restore of an idle 4 GB database; restores of a busy tenant's most expensive points |
| `fork` | Forks 100 tenants of 10 MB, each at a random txid |
| `fork-burst` | Forks 1,000 tenants of 600 KB at once and writes to each, beside 100 that commit. `--sources` forks fewer tenants repeatedly. |
| `churn` | 200 clients create tenants through random nodes. In the second half they also write to each and delete it. |
| `point-in-time` | Commits one transaction for each 3 KB of `--size`, then queries, forks, resets and rewinds near the end of that history. `fork-scan` and `fork-writes` (32 clients) use a new shared fork. `bulk-rewind` undoes an update of every row. Every node restarts before each sample, which empties its caches. |
| `idle` | 2,500 tenants of 2 MB commit once and stay idle; then a restart |
| `dense` | 10,000 tenants on four nodes, entered through random nodes. 5% commit, at 0.14 to 200 txn/s, and a fifth of those change each minute. Positions are polled every 100 ms, which adds to the lag. |
| `throughput` | Finds the highest sustained rate of 50 skewed tenants; then offers twice that, then half |
| `clients` | Clients that wait for each response, on the tenants of one server. `--patterns` selects: one client alone, or beside the open loop on a quiet or the busy tenant; 64 with a request for each statement; 64 with 19 queries for each commit; 256 that saturate the node. |
| `agent`, `agent-idle` | One server's load on local files, with Litestream's writer: beside an agent, and without backup. Or 2,500 open files of 100 KB that commit once. Every commit must become one txid, and restores must equal the files byte for byte. |
| `fleet` | Many nodes |

Select one with `--workload`. Keys and words are Zipf-distributed. Every transaction also appends a numbered row, which the exactness check reads. Tuning must not use the held-out workloads.

| Name | Transaction | Page size | Rate factor |
|-|-|-|-|
| `oltp` | Rewrites 400 bytes and an indexed column of one row, and appends 133 bytes | 4096 | 1 |
| `append` | Appends 220 bytes | 8192 | 1 |
| `indexed` | Inserts a row with a random key and five indexes | 4096 | 1 |
| `queue` | Deletes three rows and inserts three, with auto_vacuum | 1024 | 0.5 |
| `large-values` | Replaces a value of 64 to 192 KiB | 65536 | 0.02 |
| `search` | Replaces a document in an FTS5 index | 16384 | 0.1 |
| `documents` (held out) | Changes two fields of a 5 KB JSON document, with a trigger and an expression index | 2048 | 0.25 |
| `counters` (held out) | Increments eight rows of a WITHOUT ROWID table | 512 | 0.5 |

`--litestream PATH` repeats a scenario with Litestream 0.5, with its defaults and with uploads every 250 ms, on the same data, statements, schedule and emulator profile. The generator runs the SQL itself, in WAL mode with `synchronous=NORMAL`, so those commits have no HTTP, fsync or replica. A commit counts as published once the level-0 file with its WAL range is uploaded. Only the latest state is checked. Litestream's compaction cannot be forced and starts after five minutes, so use `--duration 7m` or more for bytes, requests and cost.

Sizes are log-normal from 2 MB to 60 GB, with a median of 30 MB. 1% of tenants run 2,000 txn/s, 44% a mean of 10 with a burst each minute, 30% a mean of 2 for 20 s in 100, and the rest none. `bilberry bench fleet --nodes 8 --tenants 400 --size-scale 0.05` runs on one machine. With several generators, synchronize their clocks and give each the same flags apart from `--shard`:

The cluster file must list the nodes in the same order everywhere, and the store must be the emulator. `--details` prints lag and errors by window and owner, to judge a fault that is injected from outside. With `--entry random`, a generator stops using a node that fails a health check, 3 s after it stalls. It polls at most eight nodes of other shards in a round, which overstates the lag of tenants that have moved.

`make test-overload` takes about 45 minutes, and needs root and five idle cores. `SCENARIO=Scans/four_tenants` selects one scenario, and figures are the lines that start with `RESULT`. The owner has two cores and 4 GB of memory. Three quiet tenants commit 20 txn/s each beside the load. A scenario passes if they get no error, their commit p99 is under 50 ms and their lag under 0.6 s, no node is fenced, and their restores are exact. If the control, `NoOverload`, fails, the machine is too busy.
