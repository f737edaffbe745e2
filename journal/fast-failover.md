# Failover in five seconds

The released commit made every tenant of a killed node writable after 15.3 s, and its busy tenant of 300 MB reached its full rate after 21.6 s (`bench machine-loss`, one run on a busy shared machine). Eight seconds were a timer that served planned restarts too.

## Decisions

| Problem | Change | Its own gain |
|-|-|-|
| One timeout for failures and restarts | A replica knows whether the owner took part in the seal. If not, it waits `failover_timeout` from the owner's last message; otherwise five suspect timeouts. `suspect_timeout` is unchanged, so no node is fenced more often. | With the rows below, 13.8 s to 4.2 s in simulated time; the timer is about 7.5 s of that |
| Each claimer read its pieces from the store, for the database and again for compaction | The first replica reads the live ranges of each pack once, and serves them by tenant | 7,992 GETs of packs to 193 to 228 (24 tenants, 120 packs, 8 simulated nodes) |
| Every node reread the name and manifest of each tenant of a restarting owner | A route waits for its owner for 4 s, and asks the owner's replicas for claimers | 512 and 585 GETs to 0 to 11 (12 tenants, 7 entry nodes) |
| A claim read the index twice and the manifest twice | One index read for each node, beside the manifest. A swap within 100 ms reuses that manifest read. | Not measured alone. Opening a backup usually takes longer than 100 ms, so the swap then still reads. |
| Pieces were sent as JSON | Binary | 0.56 s of 8.2 s of CPU in a profile of three claimers |
| A restart tested the store before anything else | With a known store, only requests wait for the test | The test took 0.5 s, of which joining hides about 0.3 s |

A cache on each claimer alone would have gained nothing in a large fleet, where 50 tenants go to 50 nodes. Sending them all to two nodes would have overloaded those. Whole packs are mostly the busy tenant's compacted bytes, hence the ranges.

## What failed

- **Preparing claims during the timeout** (commit `307cf1d`). Claimers opened the backups as soon as the log was sealed. The open of a small tenant downloads its snapshot, and with 500 MB in flight the abandonment came 0.9 to 1.4 s after the seal instead of 0.6 to 0.8 s. Small tenants gained nothing and the busy one lost, so it was reverted.
- We blamed fsyncs for 0.6 s of each claim. They took 5 ms; the time was that download.
- A promoted standby verified its whole backup at once, beside its backlog. Two runs with that and the preparation took over 13 and 31 s to the full rate. It now waits a minute.
- Faster claims put tenants into logs that still listed the failed node, so a second failure within a second blocked them. A silent member is now replaced after one suspect timeout instead of two.
- Both replicas reassigned the tenants, and 19 of 50 claims were made twice. The second now waits.

## Results

Four servers of 4 cores, an emulator of 8 and a load generator, each on its own virtual machine, with tunnels that use their cores. 50 tenants on the lost node, one of 10 GB at 2,000 txn/s with a standby. Each finished run had 68 exact restores, and 99.7 to 99.9% of its commits acknowledged.

| Fault | Every tenant writable | Busy tenant writable | At its full rate |
|-|-|-|-|
| Silent partition | 5.0, 4.7, 5.5 s | 4.4, 4.3, 4.8 s | 10.6 s, 9.1 s, not within 45 s |
| Power loss | 5.9, 5.1 s | 3.8, 4.4 s | 6.1, 9.6 s |

The host took 22% of the CPU time of the server that never caught up. A third run with power loss claimed all 50 tenants, but gave no report within 200 s and was stopped; we suspect the export of the large tenant, and did not confirm it.

So both targets are missed in some runs. Detection takes 2.0 s, the seal 0.7 s, the last probe and the abandonment 0.7 s, and the claims 1.1 to 1.9 s, most of it to download small snapshots. Reading those on demand is the next step.

`bench restart` with a busy tenant of 300 MB, on one idle machine of 8 cores, paused a tenant's writes for at most 2.04, 1.89 and 2.39 s; the medians were 1.6 to 2.0 s. The released commit gave 4.15 s on the busy shared machine. About 20 serial store requests remain.

## Faulty nodes in detail

| Fault | Its tenants move after | The node |
|-|-|-|
| The disk returns I/O errors | About 5 s | Is not ready until the disk works |
| The disk completes no fsync | 20 s, or ten times `suspect_timeout` if that is longer | The same |
| The log has waiting commits and no disk space, or gets no new file although the disk reports space, as without inodes | The same | Starts again without tenants |
| A tenant cannot be loaded or opened because of a file error | 15 s. After about 3 s the node first rebuilds a database that it cannot open, unless the disk is full. | The same |
| Two other nodes cannot connect to its `advertise_url` | About 35 s | The same |
| It fails or crashes within 10 s of each start | Five such starts. A clean stop does not count. | Keeps trying |
| It starts, but alone lacks the store | About 10 s | Waits for the store |
| It starts, but never becomes ready | 30 to 50 s | Keeps trying |
| It answers the other nodes, but cannot connect to any | About 35 s, or 11 s if it also lacks the store | Keeps trying |

For the first six, the node gives up its tenants only while it reaches the store, and two other nodes are healthy (one with `log_replicas: 0`). Otherwise it keeps serving what it can. For the third to fifth it waits 30 s before it does so again, and that time doubles up to 5 minutes.

A tenant whose database must be rebuilt and does not fit its node moves to another, whatever `rebalance` and a manual move say.

New tenants, forks, claims and drains go to a node with a fault of its disk, network or store access only if they find no other. A failure to create a new tenant's files counts as such a fault for a minute. A creation, fork or drain that such a node refuses tries another. An import that has begun to send its file, and an asynchronous creation, fail with `unavailable` and may be repeated.
