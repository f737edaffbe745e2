# Leads that nobody has reproduced

Independent testers noted these while they checked the [fixes](bugs). None is confirmed, so none is a known issue.

| Area | Lead |
|-|-|
| Streams | Over HTTP, `@libsql/sqlite3`, `@tursodatabase/serverless` and the Rust driver's prepared statements keep a stream whose transaction timed out, and fail even after `ROLLBACK`. A `COMMIT` after a refused `ROLLBACK TO` commits that savepoint's writes. |
| Failover | In two runs of n702's scenario, the tenant had no owner for 40 s. Five later runs with the same proxy passed. A sixth timed out in its setup, after 30 s without two connected replicas, on an overloaded machine. |
| Accepted loss | A gap from before format 3 lacks the field of n1104. In a run, one without that of n1102 kept the seconds after its last recovered commit listed as lost. With two erased disks and damaged packs, published txids were retired once, probably by n605. |
| Emptied bucket | Name lookups share 200 calls a second, so on 400 nodes healthy ones may count as silent. By the code, that gives `unavailable` and no wrong answer. |
| Disk space | After a deletion on a full disk, the freed space was briefly taken again, below `min_free_disk_bytes`. It was free 8 s later in the run that waited. It did not repeat in one more run. |
| Upgrade | One mixed cluster ended `degraded`, with a retired log that a truncated segment kept. Two runs that truncated a segment after a move ended healthy. |
| Emptied bucket | Two refusals in `server/node/lost_manifest.go` have no test. |
| Emptied bucket | A move or in-place restore that meets the deletion can answer `internal`; in the runs, the tenant kept serving. A retired copy whose second proof meets the deletion may wait for hours (see n2108). |
| Bucket move | In about 30 moves after two removals, a moved node once refused connections; its log was not kept. |
| Bucket move | A node that has long been dead, and was never removed, counts as one of the two silent nodes of n1301. In a run, the others waited as documented, and the documented remedy worked. |
| Bucket move | A node with an empty disk does not look for a rehearsal's ownership marker (n1872). In a run that omitted the required deletions of the last copy, that blocked a failover. |
| Forks | The mark for valid objects that restore another database may expire before a fork is notified (n1833). In a run that replaced a chunk with another valid one, the fork was notified. |
| Maintenance | The orphan sweep should skip a run that is due while the node is down, as the audit does (n2153). |
| Forks | A refused fork has no pin. Once, a verification within its minute of retention logged that as damage. |
| Import | The check of rowids in triggers reads tokens, and may miss other forms of query (n2101). |

No tester ran clock steps on real processes. SeaweedFS under load and rotations of secrets and certificates were run, without a find.
