# Where the time goes

## Questions that one machine cannot answer

400 node processes on 32 cores carry 10,000 txn/s, a fiftieth of the target. The [only run at full size](first-release-fleet-figures.md) used the first release, with busy tenants placed by hand and clients that knew each owner.

1. Do 400 nodes carry 500,000 txn/s when every request enters at a random node, and the cluster places the tenants?
2. In each phase, how far is the time from the hardware's limit, and what do the machines do meanwhile?
3. What breaks first with more load, more forks, more tenants, a store that has not split its prefixes, and a lost zone?

**The run on separate machines was not repeated** after its fixes, because [the smaller run](hour-long-run.md) that had to pass first missed its targets. So it is not known whether 400 nodes now survive the loss of a zone at 500,000 txn/s, or what more tenants cost them. The [last section](#after-the-fixes-400-processes-on-one-machine) has the newer figures of one machine.

## Answers

**The fleet does not hold its targets with random entry nodes, and the loss of a zone at peak load took the whole cluster down.** It acknowledged 92% of 503,000 txn/s in the first period and 98.5% in the second, where 99.9% is required. All 8,560 sampled restores of those two periods were exact. The period with the lost zone is **void**: its verification was stopped by the time limit after 122 exact restores, with no mismatch.

## Conditions

One run, of the product code of `a1d53f2d`, with default settings and no TLS.

- 400 nodes in three failure domains, with 20,000 tenants. Two nodes (`GOMAXPROCS=4`) and one load generator shared each of 200 virtual machines with 8 cores. Every request entered at a random node, and nothing was placed by hand.
- **Sizes were a twentieth of the workload's, and at most 500 MB**: 197 GB, since a machine had 24 GB of disk. Rates were not scaled.
- The store was 32 emulators with profile `s3`, on 4 cores each. **They throttled nothing**: each enforced S3's whole limit for `streams/`, for `tenants/` and so on (`--partition-depth 2`). The first attempt, with divided limits, did not start (see below), and used a fifth of the budget.
- The machines were linked by tunnels in user space, with a round trip of at least 2 ms. Their hosts took 10% of the cores' time, and over 30% from 13 machines. A fixed loop ran 1.5 times faster on the median machine than on the slowest.
- Periods were short. The steady one included no garbage collection, and no compaction of small tenants. The [first release's run](first-release-fleet-figures.md) is not comparable: it forwarded nothing, and had half the messages.

```sh
FLAGS="--cluster cluster.json --seed 49 --tenants 20000 --size-scale 0.05 --max-size 500MB"
bilberry bench fleet $FLAGS --shard $I/200 --phase prepare
bilberry bench fleet $FLAGS --phase assign --owners owners.json     # once before each period; copy the file
bilberry bench fleet $FLAGS --shard $I/200 --phase run --owners owners.json --entry random --start-at $TIME \
  --warm-up 20s --duration 60s --fork-rate 20 --create-rate 2 --verify-tenants 15 --json
```

## The table

"Half, 90%, last" is when that share of the 200 machines had finished. Shares are of the 8 cores up to the 90%, from `/proc` each second: nodes; load generator or restore command; sending (tunnel and kernel threads); waiting for the disk; taken by the host; idle. What requests wait for is from a goroutine profile of every machine each 1.6 s, since the nodes record no block profile.

| Phase | Limit, and how it is counted | Half; 90%; last | Single requests: p50; p99 | Nodes; generator; sending; disk; host; idle, % | Waiting for | Why the last were last |
|-|-|-|-|-|-|-|
| Start of a new cluster | 13 s: `founding_delay` and ten store round trips | 31.3; 31.8; 33.4 s | | 1; 0; 2; 0; 2; 95 | Six founders took 26 s. The other 394 started at 25 s, and took 6 s. | No tail |
| Creation and import of 20,000 tenants, 197 GB | 10 s: the CPU time that it used, spread evenly over the store's cores (9 s on the nodes') | 19; 28; 52 s | 1.5; 8.9 s | 12; 8; 10; 0; 9; 61 | The store (8 requests a node) and the importing node (6 forwarded calls). A generator runs 16 imports at a time. | More work: each of the last five ended with a 500 MB file, which took 9 to 35 s. Four of them also lost 24 to 43% to their host. |
| Steady load, 60 s of 503,000 txn/s | Commit 7 ms: three round trips and an fsync. Lag 0.46 s. CPU 350 µs a transaction at this rate, 160 µs at saturation. | Everything published after 64; 69; 95 s. A machine's lag p99: 1.0; 3.4; 65 s. | Commit: steady 141 ms; 2.8 s, busy 328 ms; 12.8 s. Lag: steady 0.41; 20 s, busy 0.83; **46 s**. **CPU 1,000 µs.** | 29; 4; 19; 1; 10; 37 | Of 449 requests on an owner: a replica's acknowledgement 69%, a replica's clock 17%, admission 6%, the write lock 5%, a route 3%. 531 more wait on entry nodes. | A slower machine, then a fault: the six with the worst lag lost 32 to 55% to their host. Their nodes were fenced, 733 tenants were claimed, and ten generators had 75% of the errors. |
| Forks, 20 a second in that load | 0.2 s: two rounds of PUTs | A machine's slowest: 2.3; 5.3; 45 s | 0.98; 8.0 s, and 34 of 1,256 failed. Creation by import: 1.4; 6.0 s. | As above | Not sampled: a node has one in 20 s | Not traced. Probably sources on the fenced nodes. |
| Forks, 100 a second, for 20 s of 506,000 txn/s | The same | 2.8; 6.1; 24 s | 1.02; 6.8 s, and 5 of 2,073 failed. Commit: steady 130 ms; 2.7 s. Lag: steady 0.41; 3.6 s, busy 0.75; **7.4 s**. | Not fetched. The median node used 1.19 cores, against 1.10. | As in the steady load | Not traced |
| Failover of a frozen zone, 132 nodes, at 502,000 txn/s | 4 s: `failover_timeout`, and ten store round trips for the seal and a claim | **None within 50 s** | 92% of commits were acknowledged before it, and then 30, 10, 5, 4 and 7% in each 10 s | Not fetched. A sampled survivor used 1.9 of its 4 cores. | After 15 s a survivor had 5,700 pending dials, 1,800 calls for claimers, 1,200 requests without a route and 540 store reads | Waiting for others: [the survivors overloaded each other](#what-broke) |
| Restore from the store alone, after the steady load: 6,381 points, 60 GB | 6 s: the store's CPU time, spread evenly | 9; 14; 51 s, with the comparisons | 0.87; 1.9 s | 7; 7; 10; 0; 7; 70 | The store: 62,000 GETs a second, 84% of them for pieces of packs. A generator runs 8 restores at a time. | Waiting for others: the last five were the machines with the worst lag, and started late. |

### Where a commit's time goes

The median commit is 20 to 50 times its limit, on machines that are 37% idle and whose disks are busy for 15% of the time. The delay follows the packets that a machine sends. Medians of the machines that lost under 25% to their host:

| Commits a second on the machine | Machines | Packets sent a second | Tunnel, cores | Round trip to a replica without fsync, ms | Wait for durability, ms |
|-|-|-|-|-|-|
| 500 | 64 | 17,000 | 0.61 | 7–16 | 37 |
| 2,500 | 70 | 24,000 | 0.67 | 14–25 | 52 |
| 4,400 | 42 | 30,000 | 0.79 | 55–129 | 383 |
| 6,300 | 7 | 36,000 | 0.82 | 111–224 | 505 |

We infer that packets queue in the tunnel, whose CPU time never passed 0.93 cores. A real network has no such limit, so these latencies overstate what users would see. The packets are ours, though. With 400 nodes each pair exchanges three requests a second, so nothing is batched. An entry node also probes each owner every second, and four times a second while a request to it takes over 250 ms. A slow node thus gets up to 1,600 probes a second, which make it slower.

A node's CPU profile has no peak: SQL execution 14%, forwarding 7%, system calls 14%, allocation 9%, the scheduler 8%, probes about 5%, and our own measuring 5%. One more commit on a machine cost only 140 µs. The rest is spent whether or not the machine owns a busy tenant: entering 2,500 requests a second, replicating, and keeping 4,200 descriptors a node.

## What broke

1. **A lost zone.** Each survivor asked both replicas of each of the 132 lost nodes for claimers ten times a second, whether or not the last call had returned: up to 700,000 calls a second in the cluster. A call that timed out closed its connection, and the next one dialled. Each survivor also read the name and manifest of every lost tenant for which it had a request, again every 5 s. The store served 161,000 reads a second on average and stopped answering restores. The survivors then fenced each other: the tenants that they listed fell from 15,600 to 2,700 in 45 s. Both are [bounded now](lost-zone-at-peak.md).
2. **A slow machine.** One that keeps half of its cores answers probes often enough to keep its tenants, or to get them back, but publishes a minute late. Each such machine also delays the requests that enter through it.
3. **Founding with 400 nodes at once**, on emulators that divide a prefix's limit by 32. No node was ready after 100 s, and 838,000 requests were throttled. Every node polls the anchor and lists the bucket while there is no cluster. One key gets only 172 reads a second there, and a listing counts 32 times, so S3 itself may have coped. Start a few nodes first.

The budget ended before more load and more tenants were tried on 400 nodes. A rehearsal with 36 nodes, three on each machine, had these:

| Change, on 36 nodes with 1,800 tenants | Result |
|-|-|
| None: 45,000 txn/s | 98.9% acknowledged; lag 1.9 s; commit p50 35 ms. The hosts took 9 to 24% in these periods. |
| 1.5 times the load | 89% acknowledged, 59,900 txn/s; the rest was refused with `rate_limited`. Lag 1.2 s. Nothing was fenced. |
| One partition for the whole cluster, with 9% of S3's limits | Lag 26 s and forks of 20 s. Reads of packs, for forks and moves, filled the limit, and index writes need reads too. |
| A frozen zone | Steady tenants writable after 13; 20; 24 s (half; 90%; last). The 24 survivors carried 78% of the load after a minute. All 556 restores were exact. |

## After the fixes: 400 processes on one machine

This is not the full size: 32 cores carried 1,500 txn/s, and tenants had at most 2 MB. The code is that of `24ae3679`, and [another entry](lost-zone-at-peak.md#400-processes-on-one-machine) has the commands. A cell covers three runs. All nodes share the cores, so there is no slower machine, and the times of single nodes and the shares of sending and disk were not recorded. "Busy" is from `/proc/stat`.

| Phase | Limit, and how it is counted | Time | Single requests: p50; p99 | Busy, % | Why it took longer |
|-|-|-|-|-|-|
| Start of a new cluster | 8 s: the 0.6 s of CPU time that a node of 80 took, spread evenly | All ready after 17–29 s (18 starts) | | Not recorded | Waiting for others: one node reads every record |
| Creations by 200 clients, in a new cluster's first 10 s | 1,050 a second: two rounds of PUTs for each client | **179, 184 and 107 a second**; no error | 1.0–1.8; 2.1–2.8 s | 76–82 | Computing. In the slowest run the host took 13%. |
| Steady load with 20 forks a second | Lag 0.46 s; fork 0.2 s | Every commit acknowledged | Busy commit 6–11; 30–126 ms. Busy lag 0.54–0.56; **0.66–0.69 s**. Fork 0.34–0.41; 0.60–0.82 s. | 71–82 | Polls, 0.2 s apart here, add to the measured lag |
| 1,000 forks at once, on 30 nodes | 0.2 s each, if the store has no limit | 4.6–**5.2 s**; no error | 3.4–3.6; 4.4–5.1 s. Others' commit p99 **276–371 ms**. | 48–54 | Waiting for the store: its one prefix throttled 16,000 to 19,000 requests |
| A frozen zone, at 1,000 txn/s | 4 s, as above | Half of its tenants writable after **17, 25 and 35 s**; 99% after 19 s, 32 s, and only after the load | Commit 0.1–1.6; 7–15 s | 73, then 90 | Computing. Each second had about 2,500 polls for claimers, 1,500 probes, 1,400 handshakes and 1,200 directory calls, for 660 forwarded requests. |

### What stands in the way

- **The cores.** The nodes used 18 to 20 in the steady load and the creations, and use about 9 when idle. In a profile of 80 idle nodes, 54% was the Go scheduler and 18% reading the replication connections.
- **A creation has no peak to remove.** In a profile of 80 nodes, the handler had 11%, the S3 client 15% and the scheduler 15%. Each of the 400 nodes creates four or five tenants in the run, so most calls are the first between two nodes. An [earlier run](name-directory.md#400-processes) had 250 a second, over 20 s and after a warm-up. That its code was faster is unlikely: with 75 nodes on six cores, in three alternating runs of `churn`, it created 39 to 48 a second, and this code 49 to 55.
- **Not changed:** an entry node probes each owner that it forwards to, claims are not admitted against a node's own commits, a machine that has lost half its CPU keeps its tenants, and new nodes poll one key until the cluster is founded.
