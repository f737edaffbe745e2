# Trial of upgrades, and a run of all fault scripts

An independent test of [the upgrade floor](upgrade-floor.md), on a build of `3ab20c53` unless stated, at load averages of 30 to 380 on 32 cores.

## Fault scripts

Of 179 scripts, 161 exit 0. None of the other 18 shows a regression.

| Class | Ids | Result |
|-|-|-|
| A new endpoint name needs `store add-url` | d30, e101 to e103, e105 to e108, e127 | Exit 0 with that command added |
| The same, and a correct refusal in a store outage | e104 | With that command, it exits 1 as before |
| A correct refusal in a store outage | e134 | Exits 1 as before |
| A copy needs `cluster recover` | u2 | Exits 0 with that command in place of `accept-loss` |
| Only 0.4 upgrades node by node | e205, e401 | Exit 0: e205 from 0.4, e401 with all nodes stopped. e206 also passes with 0.4. |
| Format 5 writes no time record | e609 | Exits 0 with the same damage to the manifest, and with a record that 0.4 wrote and the store damaged before the upgrade |
| No verdict on `e1eab94` either | d35, e601, m3 | Exit 2 on both builds |

e201 passes because no node accepts the copy, so it no longer tests an incomplete one. The proxies of e101 to e108 search `/proc/net/tcp` for each connection. With 120,000 rows there they time out, so those and most later scripts ran in a network namespace of their own.

## Node by node

Five runs recorded 61,254 events of the history checker's load, which has forks, tokens, deletions, moves and restores. Each upgraded two nodes, took both back, and then upgraded all three. The faults were: none; SIGKILL at each step; a store outage at three starts; and twice random signals and store faults, the last time on `0a839297`. No write was lost, and no answer was wrong. The checker reported:

- Four `TRANSACTION_ABORTED`, each in a transaction that was open at a SIGKILL. That is the new rule, and the checker's list of codes lacks it.
- One outdated copy of a stream's index. `verify` found it while all nodes ran 0.4, just after a period of partial and falsely successful writes. That is the probable cause; it was not traced.

With one node on 0.4, upgraded nodes also took an index on `exp()`, an owner token's fork, a repair, a deletion and a bulk commit before a SIGKILL. Release 0.4 then served and verified all of it, and so did this release afterwards.

## All nodes at once

Each of 0.1, 0.2 and 0.3 ran eight cases under load: SIGTERM, SIGKILL, SIGKILL in a store outage, old nodes that still run, old nodes that start later, and three with paused nodes. All acknowledged rows, forks, revocations and deleted tenants remained, and no read was stale.

| Finding | Change |
|-|-|
| After a SIGKILL of all three nodes, two are not ready without the third, as on 0.4. The manual waited for readiness before it removed a lost machine. | The steps are exchanged. |
| An abandoned upgrade leaves a cluster record, which a bucket move under 0.4 copies. The next upgrade advised `cluster recover` on the bucket in use. | The refusal names the two objects to delete. |
| Two nodes of 0.1 with new ids serve new tenants beside an upgraded cluster, as they do beside 0.4. Their tenants remain after their upgrade. | The manual says so. |

## The stated limits

**A paused process counts as stopped.** Two that resumed together served their own tenants, and nothing was lost. A paused process still accepts TCP connections, but so does a proxy in front of a dead node, and a paused machine accepts none. A check would be a guess that could block an upgrade.

**Manifests migrate at their first load.** Without any request, all 30 tenants of 0.1 and of 0.3, ten of them deleted, had a witness when the nodes became ready. So the interval is that of the upgrade itself. The test of s50 fails without the migration.
