# Leads that are not confirmed as bugs

Independent testers noted these while they checked the [fixes](bugs). None is confirmed, so none is a known issue.

| Area | Lead |
|-|-|
| Streams | Over HTTP, `@libsql/sqlite3`, `@tursodatabase/serverless` and the Rust driver's prepared statements keep a stream whose transaction timed out, and fail even after `ROLLBACK`. |
| Failover | In two runs of n702's scenario, the tenant had no owner for 40 s. Five later runs with the same proxy passed. A sixth timed out in its setup, after 30 s without two connected replicas, on an overloaded machine. |
| Accepted loss | A gap from before format 3 lacks the field of n1104. In a run, one without that of n1102 kept the seconds after its last recovered commit listed as lost. With two erased disks and damaged packs, published txids were retired once, probably by n605. |
| Emptied bucket | Name lookups share 200 calls a second, so on 400 nodes healthy ones may count as silent. By the code, that gives `unavailable` and no wrong answer. |
| Disk space | After a deletion on a full disk, the freed space was briefly taken again, below `min_free_disk_bytes`. It was free 8 s later in the run that waited. It did not repeat in one more run. |
| Upgrade | One mixed cluster ended `degraded`, with a retired log that a truncated segment kept. Two runs that truncated a segment after a move ended healthy. |
| Emptied bucket | Two refusals in `server/node/lost_manifest.go` have no test. |
| Emptied bucket | A move or in-place restore that meets the deletion can answer `internal`; in the runs, the tenant kept serving. A retired copy whose second proof meets the deletion may wait for hours (see n2108). |
| Bucket move | In about 30 moves after two removals, a moved node once refused connections; its log was not kept. |
| Copied names | By the code, the repair orders deleted tenants by creation times from different nodes' clocks, and an outdated holder beside a lost binding keeps a name with its former tenant. |
| Bucket move | A node that has long been dead, and was never removed, counts as one of the two silent nodes of n1301. In a run, the others waited as documented, and the documented remedy worked. |
| Bucket move | A node with an empty disk does not look for a rehearsal's ownership marker (n1872). In a run that omitted the required deletions of the last copy, that blocked a failover. |
| Forks | By the code, a fork that waits for the space to hydrate keeps retrying its hydration after its deletion. A rebuild of the oldest snapshot that lacked space is retried only by the next scrub or `verify`. |
| Disk space | By the code, stalled exports at different txids each keep their undo images, and are never ended for a writer (n2392). Only the admin token can export. |
| Forks | The mark for valid objects that restore another database may expire before a fork is notified (n1833). In a run that replaced a chunk with another valid one, the fork was notified. |
| Forks | A refused fork has no pin. Once, a verification within its minute of retention logged that as damage. |
| Emptied bucket | After a crash too, a fork was refused because a node "does not answer", in 3 of 4 runs before s190. |
| Bucket move | `hasOnlyReplacedDisks` takes a node that is not ready for one that never served. One attempt did not show it. A continuous mirror might copy a handshake's challenge to a node with an empty disk. |
| Manifests | A claimer of an earlier release ignores version bounds. |
| Store | Objects in `attempts/`, `ownerships/` and `change-witnesses/` are never deleted, and an owner token created 900 of the first kind in 11 s. |
| Clocks | A slew of over 10% during a store outage still passes for a step (n2332). |
| Overload | Small commits and in-place restores meet the log's limit only at their start. An opening that waits for its owner's share may hold a slot of the node for 10 s. |
| Overload | With 1,024 descriptors, 40 polled forks got their source's write refused, and a move into a full share left the fork unavailable (n2010). By the code, yielded uploads count as failures of a snapshot's view. |
| Slow store | On a slow link, hedges that keep pace double a transfer, and an in-place restore of 64 MB reads its chunks twice. After n2412's fix, the tests of `objectstore` hung once, probably in `TestBodyThatAlwaysFailsAfterAPauseIsDamage` or `TestConfirmedPutIsWholeUnderEveryFault`; about 900 and 70 further runs of these did not. |
| Listings | By the code, a listing still marks a rolled-back undeletion if the newest manifest returns between its two reads of it (n2414). |
| Tests | The simulation's last-copy oracle lets a later layer replace the pages of a damaged block even if a segment lies between the two layers, where a restore fails with `object_corrupt`. In random histories with forks, it counted 268 of 20,908 points as restorable that were not, all of that shape; before n2452 it counted 264. |
| Clocks | In simulation seed 730346 of `76b69e55`, a node was killed and its stream's index was rolled back past packs that it had deleted. A timestamp 4 s before the kill was then refused with 100 candidate txids, although no clock was wrong. It is not diagnosed. |
| Slow store | In one schedule of `TestTenantIsCreatedDeletedAndUndeletedOnASlowStore`, the status of an absent name was `unavailable` instead of `tenant_not_found`. 40 other schedules passed. |
| Tests | `runAfterPut` also triggers on a refused PUT, so its other tests may fail like s192. |
| Start | Two killed nodes did not start within 100 s beside a peer that stayed paused or without its store, also before s232. It may be the documented wait for a recovery quorum. |
| Import | The check of rowids in triggers reads tokens, and may miss other forms of query (n2101). It refuses the harmless `UPDATE users ... WHERE rowid = (SELECT owner FROM items WHERE rowid = new.rowid)`, which the third release imported. |
| Overload | A `DELETE` whose trigger inserts counts as a deletion, so n2334's check skips it: one of 900 kB committed on a full log. Many forks of one token could each log such a transaction. |
| Forks | With 140 failing manifests in one token's listing, another token's listing took 14 s, in one run (n2335). With one, it took 0.2 s. |
| Bucket move | By the code, calls that name a tenant by `id:` skip the wait after a pause, and pauses that recur within 1 s of running time prolong that wait while the store is down (n2103). A replica that deletes one rehearsal marker deletes the latest one too, so running nodes miss the others. |
| Emptied bucket | A replica copy of an earlier stream kept failing a drain with `conflict` after the rebuild, because its commits are in no segment. It did so for over a minute, in one run. Eleven targeted runs did not repeat it. O9 allows that answer, and its message gives the remedy. |
| Expiry of a source | It now lists the source's fork entries, and reads the manifest of each fork without a pin. That cost was not measured for a source with thousands of former forks. |

No tester ran clock steps on real processes. SeaweedFS under load and rotations of secrets and certificates were run, without a find.
