# What broke on the way to 400 nodes

[Another entry](first-release-fleet-figures.md) has the final figures. On separate machines, steady load worked at every size at the first attempt. Everything that broke was in a fault path, and had one cause: work that is harmless with three nodes was done by every node, or for every tenant, at once. Each run below was made once, and several changes went into each, so their separate gains are not known unless stated.

## Replica choice (found by reading; measured in `cluster/replicas_test.go`)

| Problem | Before | Change | After |
|-|-|-|-|
| Early nodes are the ring successors of many later ones | 16 copies on one node of 400 that join in sequence | Prefer candidates with few copies | 5 |
| Six successors often lack one of three domains | 24 of 120 nodes had two copies in one domain | Probe up to 36 successors, and rank the own domain last | 0 |
| A domain that starts first replicates within itself until its next restart, so its loss takes every copy | | Replace such a member like a lagging one | All 400 nodes had three domains |

Placement also waited for a listing of the nodes every 30 s. That listing now runs in the background.

## Waiting for an owner (12 nodes, 15,000 txn/s)

A rolling restart took the cluster down: 500 commits a second remained, and after a cold start nodes took up to 52 s to be ready. Each node with a request for an absent owner read the name, the manifest and the stream's index every 250 ms, for each tenant. That made 5,000 GET/s and 150 MB/s, and the store became too slow for the restarting node to attach its tenants. Our first guess, that a restart reads its packs from the store, was wrong.

A waiting lookup now probes the owner, reads the manifest again at most once a second (10 a second for the node), and reads the index only when a failover is overdue. Asking peers for a tenant during a store outage is limited to 200 calls a second. A restart then took 2.3 s. We rejected gossip about abandoned streams as another protocol, and polling the index's ETag because claims follow the abandonment over several seconds.

## An overloaded store stayed overloaded (40 nodes, 50,000 txn/s)

The loss of two nodes gave other tenants 18 s of lag. After the cold start one emulator never recovered; sampled restores timed out on it, which voided the run.

| Cause | Change |
|-|-|
| A claim reads up to 1,200 pieces for each tenant, with hundreds in flight | At most 128 range reads for each client |
| Every read slower than 150 ms was hedged, and each success paid for eight more hedges | Hedge after three times the mean latency |
| Replicas abandoned the streams of owners that were starting slowly: 805 claims, against 179 in the next run | Wait up to four timeouts for an owner that answers |
| A loading owner read the name and manifest again for each request | Use the cached route first |
| Shutdown took its whole 3 s drain timeout, presumably for lookups of other nodes' tenants and unused connections | End both: 3.9 s became 2.0 s |

The next run had 0.85 s of lag, a cold start of 4.5 s, and 819 exact restores. **Its store machines also had twice the cores**, so part of that gain is hardware. We also tried to wait 2 s between attempts on a silent store. Recovery from a silent outage rose from under 0.7 s to 1.1 s in simulated time, and we reverted it.

In the outage at 12 nodes, retries uploaded about 86 MB/s and made 20 PUT/s for each node. The retry budget is now shared by all endpoints, accrues 5 tokens a second instead of 10, and charges for size. At 400 nodes that was 13 PUT/s for each node. It may be why the last node recovered in 8.6 s, against 4.6 s at 12 nodes and 4.9 s at 40.

## The tools

- N emulators allowed N times S3's rate per prefix. `--shard-count` divides it.
- The generator would have waited a minute for a lost machine's responses, with all senders of a busy tenant blocked. It now gives them up when the tenant has a new owner.
- SIGTERM to 400 local processes took over 20 s, and we suspected replica replacement. On separate machines it took 1.2 s, so the shared machine's CPU is the likely cause.
- Three attempts with 400 processes on one shared machine gave no report. In two, at load averages of 600 to 2,400, store requests timed out; the third was stopped for lack of time.
- On the idle machine, 400 processes carried 5,005 and 10,024 txn/s. At 20,026 txn/s they collapsed: the eight emulators got 0.1 cores each among 400 competing nodes, the generator ran out of descriptors, and the run is void. The logs held 30,427 failed backup jobs and 23,502 repeated stream writes, but no new epoch. The load average was still over 3,000 when we ended it eight minutes later, during an attempt at a higher rate. We did not profile it. Nodes that share their CPUs with the store are not a production layout, but retries that cost CPU and complete nothing are the first suspect.
- Every health check read one key. In a fleet summary, 25 of 400 nodes reported the store as unavailable while the emulator throttled. Each node now reads its own key; that was not measured again.

## What would break first at 1,000 servers

These are inferences from the 400-node run.

1. **Route lookups for a restarting busy tenant.** The rolling restart raised reads from 4,000 to 35,000 a second, and the emulator throttled half. The likely cause is that every node that gets one of the tenant's requests reads the same name and manifest. That grows with the node count, while S3's 5,500 GET/s per prefix does not. The emulators are 44 times stricter than S3 for a single key. The remedy is to keep a cached route while its owner restarts.
2. **Failover reads.** A lost node's tenants are read piece by piece from one prefix, to restore them and again to compact them. Sixteen nodes caused 76,000 GET/s, 17,600 of them throttled. This probably accounts for much of the miss of the 15 s target, and 40 nodes would need 190,000 GET/s. Reading each pack once for all tenants would divide it by about 15.
3. **Proxying.** The generator sends to owners. Behind a load balancer that picks nodes at random, each node would hold connections to every other, and cache a route for every tenant. That was not run.
4. **Listing tenants** reads four objects for each, about 500 tenants a second: 100 s for 50,000.
5. **No rebalancing.** Placement cannot know which tenant will be busy. With one busy tenant for two nodes placed at random, about 14 of 1,000 nodes get three or more.
