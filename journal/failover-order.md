# The order and the cost of a failover's claims

## Problem

A failover claimed its tenants in random order, 256 at a time, so an active tenant waited for half of the idle ones on average. `bench dense-loss` on 8 cores had 125 active tenants of 2,500 writable after 13 s at the median and 18.6 s at most, with 36 reads and 7 writes for each tenant. A trace of one claim showed the rest:

- The coordinator read both manifest copies and the witness, only to learn the standby. The second replica repeated that 4 s later for every tenant, and sent its own claims for those that were not done.
- Each claim probed three nodes, and waited 1 s if one was in the lost zone too.
- A waiting node fetched every claimer of the failed node ten times a second. It could not say which tenants it waited for, and asked nobody if it had never probed that node.

## Design

- **Three classes** (`failover/queue.go`). Tenants with a commit in the stream's last 10 s go first, latest first; the sealed index has those times. The others follow once those are done, or after 2 s. A tenant for which a request waits passes both, since the poll for its claimer now names it. A node that does not know the replicas reads the index once.
- **Idle claims** run at 400 a second for one stream, and at 800 divided by the number of silent nodes. A claim reads `tenants/` five times, so a zone stays under S3's 5,500 without any coordination.
- **The coordinator reads one copy of the manifest**, as a hint. Only the claimer verifies it. Any other node waits while the first replica's count of remaining claims falls.
- **Probes are shared** for 250 ms in a failover of more than 64 tenants, and a silent candidate is passed over after that long.

## Options

| Option | Result |
|-|-|
| A slash or a hash in `change-witnesses/<id>` and the other flat keys | Not built. The id is already random and follows the constant part at once, exactly as in `tenants/<id>/`, and S3 splits at any character. A new key would only have helped against the emulator's former limit for each directory, and a rollback check would have had to read both keys. The emulator now limits each top-level prefix, under which `tenants/` is the first to fill. A failover's reads of that prefix of witnesses are 2 for each tenant. |
| Shared probes in every failover | Failed `TestDrainedNodeRefusesADelayedClaim`, which delays a claim by pausing a candidate. A small failover also gains from fresh loads, so it keeps them. |
| No read by the coordinator; the claimer redirects to the standby | Not built. It saves one read of 26, and adds an outcome to the lifecycle. |
| No second read before the claimer's swap | Rejected. That read is the [proof](register-overwrite-proof.md) for the overwrite, and the first one is too old after the database is opened. |
| Idle tenants stay without an owner | Not built. A tenant without an owner is down in a store outage, and nothing audits it. |

## Numbers

`bench dense-loss --duration 26s --warm-up 1s` on 32 cores: 9 nodes, 2,500 tenants on the frozen one, 125 of them active. Runs alternated. "After" includes the other changes up to `fa4518a2` and the emulator's limit for each top-level prefix, which "before" did not have. Two of its three runs were void in their setup, where a move right after a creation was refused, so it is one run.

| Seconds | Before, three runs | After, one run | Target |
|-|-|-|-|
| Active tenants writable: median; all | 6.5–7.4; 9.5–11.2 | 4.2; 4.5 | 5 |
| Every tenant at its full rate | 11.4–11.8 | 9.3 | |
| All owned | 10.7–12.2 | **Not within 18.5** | 15 |
| Reads for each tenant; throttled requests | 34; 0 | 43; 24,347 | |

Single runs on 8 cores of a shared machine, which bound them:

| Seconds | Active writable: median; all | Full rate | All owned | Reads for each tenant |
|-|-|-|-|-|
| `dense-loss` at `507e91e9`, with a limit for each directory | 13.1; 18.6 | 24.7 | 25.7 | 36 |
| The same at `d20bf156` | 4.9; 5.3 | 16.7 | 20.0 | 26 |
| `zone-loss --tenants 6000` at `fa4518a2`: 4 of 12 nodes with 2,002 tenants; 3,799 throttled requests | 4.4; 4.9 | 12.5 | 12.9 | 26 |

Every acknowledged write was found in each finished run, also after one frozen node had resumed. A zone with 1,000 tenants a node was not measured.

In the simulation a claim takes 21 to 26 reads and about 7 peer calls on 40 nodes, periodic ones included, and `TestFailoverCostsTheSameForEachTenantOnAnyNumberOfNodes` holds that on 5 and 40. Of the reads, 5 are time records of format 4, which the first audit after a load still looks for.

By calculation, a zone of 333,000 tenants is owned again after 7 minutes. Its 17,000 active tenants need 90,000 reads of `tenants/`, which is 16 s on a prefix that S3 has never split.

## Why all tenants were owned later than before

We suspected the flat keys of the witnesses. They are not the cause, and the table of options above is wrong about the limit. The emulator takes the first element of a key in the bucket, and that is the cluster's own prefix. **All reads of the cluster therefore share 5,500 a second**, and not only those of `tenants/`. 2,500 claims of 26 reads need 12 s of that, after the 3.5 s of the seal.

`bench dense-loss --duration 32s` on one machine with 32 cores. The first two rows alternated, with the same nodes' code; the last is from another machine.

| Emulator | All owned, s | Active tenants writable, s | Reads for each tenant | Throttled requests |
|-|-|-|-|-|
| One limit for the cluster (the default) | 18.2, 18.2 | 4.4, 4.7 | 39 | 22,000 |
| A limit for `tenants/`, `streams/` and so on (depth 2) | 11.1, 11.1, 11.6 | 4.4 to 4.5 | 26 | 0 |
| `e1eab94` with its own emulator, which limited each directory | 13.6 | 12.1 | 32 | 0 |

The target of 15 s is still missed on a bucket that S3 has never split. It needs about 22 reads for each tenant, everything else in that time included. A trace of an idle claim has 11 reads up to the swap, and 11 after it: five for time records of format 4, four for the name, one for the load's bound, and one repetition. The second replica then reads three more. Delaying the time records and that check until the failover has ended would be enough by this count. It was not built, because the time records protect timestamps and their order needs its own tests.

## Rules in detail

| Event | Steps |
|-|-|
| Restart | The node seals its last epoch from the log's copies, opens the next one, and replays each database to the end of its chain. Local files and records are reused only if they reproduce that position's checksum. |
| Fenced while running | The same steps, without leaving the process. |
| Failover | After `suspect_timeout` a replica seals the epoch. Once the owner has been silent for `failover_timeout`, the first replica abandons the stream and asks other nodes, preferably standbys, to claim the tenants: first those with a recent commit or a waiting request, then the others at a bounded rate. It reads the failed node's packs once for all claimers, and tells waiting routes who they are. A claimer opens the backup, changes the manifest, and hydrates afterwards. After a clean stop the replica waits five times `suspect_timeout`, and up to three times that for an owner that answers but is still starting. |
| Move | The target restores the database, unless it is the standby or the tenant is idle, and catches up. The owner then pauses requests, publishes and compacts its tail, and changes the manifest. It keeps its copy until the target is hydrated. |

Each node also probes its successors in a hash ring, up to the first that serves, and finishes a failover that the replicas did not. A node that answers but cannot serve gives up its tenants itself. Log replicas are ring successors in other failure domains that hold few copies. Placement compares the load of three nodes, and prefers those without a fault. Routes are cached hints, and are kept while an owner restarts. While an owner is down, its routes follow the directory and the claimers, and all nodes share a bounded rate of lookups in the store.
