# Figures of the first release: the fleet

These figures are from the first release. Since then, each change of a record costs two more reads, and an idle node makes 0.24 requests a second.

400 nodes with 20,000 tenants committed 500,000 txn/s at a headline lag of **0.65 s**: within the promise of 2 s, and over the target of 0.6 s. All 16,479 sampled restores were exact, 8,245 of them after the faults below. [Benchmarks](../docs/operate/performance.md#method) defines the workload and the metrics, and the [journal](fleet.md) has the runs that failed.

## Conditions

- Each figure is from **one run**. The 400-node runs used the product code of commit `4972349`, with default settings and no TLS.
- Two nodes and their load generator shared each of 200 virtual machines with 6 cores and 24 GiB. Eight machines formed a failure domain. The generators of the domain that was lost ran on four further machines.
- The store was 44 emulators with profile `s3`, each on 4 cores, which together enforced S3's limits per prefix. S3 itself was not used.
- Machines were linked by tunnels with a round trip of at least 3 ms, which used their cores. Processor speed can differ twofold between them.
- **Sizes were a tenth of the workload's, and at most 1 GB**: 392 GB in all. Class `large` therefore had 1 GB. Rates were not scaled, and there were 20 forks and 2 imports a second.
- The 200 busy tenants were first moved to 200 different nodes. Clients sent to the owner, and to a random node only if the owner accepted no connection.
- Snapshots, level-1 compaction and scheduled verification ran. The runs were shorter than `gc_grace` and `retention`, so they include no garbage collection or expiry.

```sh
bilberry emulator --listen 0.0.0.0:9000 --shard-count 44       # on each store machine
FLAGS="--cluster cluster.json --seed 40001 --tenants 20000 --size-scale 0.1 --max-size 1GB --shard $I/200"
bilberry bench fleet $FLAGS --phase prepare
# Move tenants bench-9c41-0, -100, -200 and so on with bilberry tenant move. Then:
bilberry bench fleet $FLAGS --phase run --start-at $TIME --warm-up 10s --duration 370s \
  --fork-rate 20 --create-rate 2 --verify-tenants 24 --json > shard-$I.json
bilberry bench merge shard-*.json
```

## Peak load

In 370 s, 185,094,046 commits were acknowledged and 416 were refused as overload.

| Class | Lag p50 | Lag p99 | Lag maximum | Commit latency p50 / p99 / p99.9 |
|-|-|-|-|-|
| `busy` | 0.46 s | **0.65 s** | 0.90 s | 9 / 40 / 134 ms |
| `steady` | 0.40 s | 0.58 s | 0.89 s | 8 / 29 / 85 ms |
| `intermittent` | 0.38 s | 0.57 s | 0.87 s | 8 / 28 / 71 ms |
| `large` | 0.39 s | 0.62 s | 0.65 s | 8 / 23 / 51 ms |
| `new` | 0.37 s | 0.53 s | 0.69 s | 10 / 33 / 77 ms |

There were **2,255 uploads a second**, against 30,000 for one object per tenant and interval: 1,698 packs, 252 manifests, 206 indexes and name bindings, 51 segments and 50 snapshot objects. In the last 140 s, while small tenants were being compacted too, there were 2,417.

None of 7,344 forks failed; they took 0.82 s (p50) and 1.74 s (p99). The fleet summary took up to 3.4 s, and a listing of all tenants about 40 s.

| Monthly bill, extrapolated from 30 days at this peak | Dollars |
|-|-|
| 2,255 PUT a second | 29,200 |
| 4,375 GET and HEAD, and 9 LIST a second | 4,700 |
| 714 TB of segments and snapshots (276 MB/s). Full-size tenants would store more. | 16,400 |
| About 400 cores in use by the nodes, SQL included | 12,000 |
| Total, or $0.048 per million commits | **62,300** |

30,000 uploads a second would alone cost $389,000. The report's `request_dollars_per_month` is $38,800, because it counts a listing once for each emulator.

Neither tool was the bottleneck. The generators offered the full rate with 0.44 cores each (at most 0.56 of 3), and dispatched 99% of transactions within 2.5 ms of their schedule. The store machines' CPUs were 19% busy (median) and 36% (maximum), and later served 17 times the reads.

## Faults at peak

A second period of 490 s on the same cluster had these faults in turn. Lag is the p99 of the worst class and the maximum. "Writable" runs from the fault until a tenant's commits are acknowledged within a second, as median and maximum; it includes the client's backlog.

| Fault | Lag of unaffected tenants | Recovery |
|-|-|-|
| 800 `bilberry restore` at once (13 GB) | 0.81 s, 1.0 s | 1.0 s each (median), all in 6.1 s |
| 800 forks at once (14 GB) | 0.65 s, 0.70 s | 0.9 s each, all in 6.9 s |
| One node stops answering and loses its disk | 0.64 s, 0.68 s | Writable: steady 14.5 s and 17.3 s, busy 20.9 s |
| A domain of 16 nodes (4%) is cut off and loses its disks | 0.75 s, 1.5 s | Writable: steady 15.5 s and 22.1 s, busy 21.8 s and 30.7 s |
| The store answers 503 for 60 s | All are affected | 99.95% of commits acknowledged. Lag under 2 s again after 0.8 s (median), 4.8 s (p99) and 8.6 s (maximum) |
| Every node restarts, one domain each 7 s | 0.72 s, 1.7 s | Writable: steady 4.0 s and 18.9 s, busy 6.6 s and 18.0 s |
| SIGKILL to all nodes, page cache dropped, start 10 s later | All are affected | From the start: ready in 5.9 s and 9.9 s; writable: steady 6.2 s and 26.6 s, busy 9.3 s and 17.5 s |

During the outage the store received at most 8,800 requests a second, against 6,700 before it, and 13,400 in the 10 s after it. Repeated uploads raised its ingress from 0.5 to 1.8 GB/s. SIGTERM to all 400 idle nodes stopped them in 1.2 s.

## Resources per node

Medians, with the maximum in parentheses. Each node has 50 tenants.

| Nodes | Machines | txn/s per node | Cores | Memory, MB | Descriptors | Sockets | Write requests a second |
|-|-|-|-|-|-|-|-|
| 25 | One | 26 | 0.06 (0.17) | 63 (74) | 99 (115) | 25 (40) | 4.2 |
| 100 | One | 25 | 0.05 (0.15) | 63 (74) | 94 (134) | 19 (48) | 4.1 |
| 400 | One | 25 | 0.05 (0.18) | 64 (83) | 96 (264) | 21 (193) | 4.1 |
| 12 | 6 | 1,250 | 1.07 (1.25) | 196 (246) | 241 (464) | | 5.0 |
| 40 | 20 | 1,260 | 1.30 (1.68) | 285 (506) | 293 (453) | | 5.4 |
| 400 | 200 | 1,250 | 1.40 (1.90) | 244 (523) | 303 (960) | | 5.8 |

In the last three rows, cores, memory and descriptors are those of the nodes with a busy tenant, in the first 10 to 40 s of a period of load. After 370 s the 400 nodes had 400 (600) MB and 535 (1,537) descriptors. Headline lag at 40 nodes was 0.66 s. Every node of the 400 had its log in three failure domains and held at most four replica copies.

The first three rows are from `bilberry dev --store-shards 8` on tmpfs, on one 32-core machine, with `GOMAXPROCS=2` and `--size-scale 0.001 --max-size 1MB --rate-scale 0.02`. Positions were polled every 250 ms, or 500 ms at 400 processes, which adds to the measured lag. The 400 processes and 20,000 tenants acknowledged all of 10,024 txn/s at a headline lag of 1.02 s, and 82 sampled restores were exact. That is the highest rate that the machine carried: at twice the rate, 14% of the commits were acknowledged and the cluster did not recover.

## Density

`bilberry bench idle --size-scale 0.1` on that machine: 2,500 tenants on one node, eight minutes after their last commit.

| Measure | Result |
|-|-|
| Memory | 88 MB resident; per tenant 22 KB resident and 11 KB live |
| Descriptors | 36 |
| Store requests a second, verification included | 5.2 reads, 0.2 writes, 0.07 listings |
| Restart | Ready in 7.7 s; every tenant has committed again after 10.2 s |

## Misses

| Measure | Target | Result |
|-|-|-|
| Headline lag | 0.6 s | 0.65 s |
| Uploads a second | 2,400 | Met over the run, but 2,417 in its last 140 s |
| Busy commit latency, p99 and p99.9 | 15 and 50 ms | 40 and 134 ms |
| Fork, p50 and p99 | 0.5 and 1.5 s for 10 MB | 0.82 and 1.74 s, for sources of up to 100 MB |
| Small tenants writable after the loss of a machine | 15 s | About half of the steady ones; the last in 22 s, and busy ones in up to 31 s |
| Lag under 2 s after an outage | 5 s | 8.6 s for the last node |

Nodes restarted 16 at a time and not one by one. During those restarts and the loss of the domain, 0.1% of the unaffected tenants' commits were refused with `rate_limited`. Of the 9,471 steady forks and imports of the fault period, 1,318 failed; they cannot succeed while the store or the source's owner is down.
