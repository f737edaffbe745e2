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
| A poll that the replica holds until a claim ends | While claims end, it returns as often as a poll, so it needs the same bound. |
| Every claimer in each answer | It saves one directory call for each tenant and entry node, the cost of any route miss. |
| A forwarded response instead of the probe of each second | Probes are about 5% of the CPU time. Routes also take the replicas and the time at which a node was last ready from them. |

## What stands in the way

CPU time. Before the loss, the machines of the 144 nodes were 54% busy, and up to 86% while they claimed. The last tenants to be writable were those of saturated machines, where tenants of surviving nodes waited as long. Claims are not admitted against the commits of a node's own tenants.

## On a quiet machine

`bench zone-loss --nodes 48 --tenants 960 --active-percent 100 --rate-scale 0.2 --size-scale 0.05 --duration 40s` on 8 cores, in three alternating runs. Every sampled restore was exact.

| | `9b63c30c` | `3dd18903` |
|-|-|-|
| Store reads for each lost tenant | 220, 270, 141 | 91, 77, 61 |
| All owned, s | not within the run, 26.6, 14.3 | 15.1, 10.6, 7.9 |
| Acknowledged, % | 66.7, 85.3, 93.9 | 94.0, 95.9, 96.7 |
