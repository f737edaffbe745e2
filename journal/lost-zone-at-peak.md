# A lost zone at peak load

## Problem

On [400 nodes](where-the-time-goes.md#what-broke), the 268 survivors of a frozen zone overloaded each other and the store, and acknowledged 4 to 7% of the commits until the run ended. Behind a load balancer every node has requests for every lost node and tenant. The earlier bounds were for each failed node or tenant, so a zone multiplied them. The benchmarks had missed it: they had 12 nodes, and 5% of the tenants were active.

## Changes

| | Change | Count, held by a test |
|-|-|-|
| 1 | One poll for claimers runs at a time for each replica. The interval grows from 0.1 to 2 s with the number of failed nodes, and a replica that shows claims is asked alone. | 130 failed nodes, one replica each: under 100 calls a second, against 1,300 |
| 2 | A route whose owner is down asks the directory, and then follows the claimers. All nodes together start 200 lookups a second in the store for such routes, and each at least one. Many waiting lookups poll more slowly. | 1,000 waiting lookups: under 400 store requests in 5 s, against at least 4,000 |
| 3 | With four silent nodes, the failover of a node with under 64 tenants shares its probes, and its second replica waits for the first. | None |
| 4 | A node that answers is probed once a second while a call waits for it. | A quarter of the probes |

The store still decides whenever the node that a hint named is ready and refuses the request. A lookup that gets no turn in the store fails with `unavailable` after 5 s, as it would have while it waited for the owner.

## Numbers

`bench zone-loss --nodes 48 --tenants 960 --active-percent 100 --rate-scale 0.2 --size-scale 0.05 --duration 40s` on 8 cores shows the same overload. Each row adds one change. Fifteen virtual machines ran two builds each. These are the runs in which the host took under 15% of the CPU time; "no" is not within 29 s.

| Build | All tenants owned, s | Reads for each lost tenant | Commits acknowledged, % |
|-|-|-|-|
| Before | 21.5, 26.2, no, no | 138–253 | 64–91 |
| 1 | 9.5, 11.3, no, no, no | 99–253 | 70–96 |
| 2 | 13.0, 13.3, 14.5, 14.5, no | 83–130 | 82–95 |
| 3 | 9.9, 15.6, 17.2 | 69–100 | 92–96 |
| 4 | 10.4, 11.1, 12.1, 21.8 | 70–112 | 89–96 |

Change 2 is the clear gain. The gains of 3 and 4 are within the differences between machines. Where the host took 18 to 46%, no build owned all tenants in time: 48 nodes need about 7 cores before the loss. Those eight runs, and one of the first row, are void, because a restore command failed after 455 to 921 exact ones. Our time limit of 200 s probably ended them; the error text was not kept. One further run of build 1 gave no result. Every restore of the other 20 runs was exact.

144 nodes on 18 machines, with 7,200 tenants and 27,000 txn/s, one run of each. This cluster recovered without the changes too.

| A zone of 48 nodes freezes | Before | With 1 to 3 |
|-|-|-|
| All tenants owned, s | 19 | 11 |
| Steady tenants writable: half; 90%; last, s | 9.5; 14.8; 24 | 8.2; 11.8; 28 |
| Commits acknowledged in the first and second 10 s, % | 56, 87 | 67, 93 |
| Store reads a second, from 3 to 18 s | 17,800 | 11,200 |

**400 nodes were not run again**, so it is not shown that they now recover.

## Not built

| Option | Why not |
|-|-|
| A poll that the replica holds until a claim ends | While claims end, it returns as often as a poll, so it needs the same bound. It also delays the promotion of other tenants. [Change 6](#400-processes-on-one-machine) holds it only before the first claim. |
| Every claimer in each answer | It saves one directory call for each tenant and entry node, the cost of any route miss. |
| A forwarded response instead of the probe of each second | Probes are about 5% of the CPU time. Routes also take the replicas and the time at which a node was last ready from them. By calculation it saves a tenth of the exchanges on 400 nodes, because most pairs have under one request a second. Requests would then go to a silent node for 2 s instead of 1 to 2 s, so a third more would have an unknown outcome. |

## What stands in the way

CPU time. Before the loss, the machines of the 144 nodes were 54% busy, and up to 86% while they claimed. The last tenants to be writable were those of saturated machines, where tenants of surviving nodes waited as long. Claims are not admitted against the commits of a node's own tenants.

## On a quiet machine

`bench zone-loss --nodes 48 --tenants 960 --active-percent 100 --rate-scale 0.2 --size-scale 0.05 --duration 40s` on 8 cores, in three alternating runs. Every sampled restore was exact.

| | `9b63c30c` | `3dd18903` |
|-|-|-|
| Store reads for each lost tenant | 220, 270, 141 | 91, 77, 61 |
| All owned, s | not within the run, 26.6, 14.3 | 15.1, 10.6, 7.9 |
| Acknowledged, % | 66.7, 85.3, 93.9 | 94.0, 95.9, 96.7 |

## 400 processes on one machine

An idle 32-core virtual machine ran 400 nodes with `GOMAXPROCS=4` at `nice 5`, one emulator with `--partition-depth 2`, and the generator. For the rows of the zone, a temporary counter recorded each peer call and each read of a two-copy record.

| | Problem, and how it showed | Change | Count, held by a test |
|-|-|-|-|
| 5 | With one prefix, none of three clusters was ready after 150 s, at 28 cores. To open the format gate, each new node read every record twice and probed every node, and none finished before the others. | Above 32 nodes, a new node waits up to 20 s for the one with the lowest id to do that. | 60 nodes: 713 store requests, against 14,640 |
| 6 | Polls for claimers were two thirds of all calls, and with 75 nodes the seals took 7 s beside them. No poll can succeed before the failover begins. | A replica holds a poll for up to 1.5 s until it begins, and is not probed meanwhile. | 4 calls in 5 s, against 50 |
| 7 | Every survivor read the record and the index of every lost node every 10 s: by calculation 14,000 reads a second once all nodes know each other. | All nodes together start 200 of each a second. An address that gossip has changed is read at once. | A survivor in 30 s: under 50 reads of each, against 534 and 798 |

With change 5 and unthrottled prefixes the nodes were ready after 17 to 29 s in 18 starts, against 33 and 62 s. One prefix was not tried again.

`bench zone-loss --nodes 400 --tenants 1600 --active-percent 100 --rate-scale 0.125 --size-scale 0.05 --duration 36s` freezes 134 nodes at 1,000 txn/s. Each pair of rows ran alternately, on a machine of its own. All 19,399 restores were exact.

| Build | Lost tenants writable, median, s | Acknowledged, % | Polls a second, 4 to 14 s after the loss | Reads for each lost tenant | Taken by the host, % |
|-|-|-|-|-|-|
| With 5 | 43, 38, 40 | 64, 70, 70 | 8,900–10,700 | 360–409 | 0.4–1.6 |
| With 6 | 24, 25, 23 | 83, 83, 85 | 4,600–5,000 | 342–360 | 0.3–0.6 |
| With 6 | never, 31, 39 | 66, 79, 71 | 2,400–4,200 | 322–354 | 8.2, 0.1, 1.1 |
| With 7 | 35, 25, 17 | 73, 82, 88 | 2,100–3,000 | 257–299 | 4.1, 2.5, 0.1 |

Change 6 is a clear gain. Change 7 lowers the reads, and its times overlap. "Never" is not before the load ended; those tenants were served afterwards. **The target of 15 s is missed.** The machine was 73% busy before the loss and 90% after it: 400 idle nodes take about 9 cores, and nearly every request is the first between two nodes, so it needs a directory call, a connection, a handshake and a probe.

The benchmark itself first froze the nodes one after another, waiting for each, which on the saturated machine spread the loss over 20 s and showed 94% acknowledged.

| With 5 to 7, three runs, all restores exact | Result | `e1eab94`, alternately |
|-|-|-|
| `fleet --nodes 400 --tenants 2000 --entry random --rate-scale 0.03 --size-scale 0.005 --max-size 2MB --fork-rate 20 --create-rate 2` | All of 1,500 txn/s acknowledged, lag 0.66–0.69 s, forks in 0.34–0.41 s without an error | |
| `churn --nodes 400`: creations a second | 179, 184, and 107 while the host took 13%. No error. | |
| `fork-burst --nodes 30`, with one prefix: duration; errors; others' commit p99 | 4.6–5.2 s; 0; 276–371 ms | 30–44 s; 29–526; 1.3–1.5 s |
