# Leads that nobody has reproduced

Independent testers noted these while they checked the [fixes](bugs). None is confirmed, so none is a known issue.

| Area | Lead |
|-|-|
| SQL | `changes()` keeps its count after a write that is refused as busy, where SQLite gives 0. A few differential runs also differed in which statement meets a lock. |
| SQL | A misspelled query parameter of a SQL route is ignored. A compile error inside a stored `CHECK`, such as a hex literal that is too big, gives `SQLITE_INTERNAL` and ends the transaction; the importer already handles that panic of the binding. |
| Failover | `CanServeWithout` tests the store only with a read, so a drain might fence an owner as a write-only outage begins. An owner that cannot connect outward may take 34 s to fail over. Above 13 nodes, a node that registers again may stay removed for those that are not its neighbours. |
| Accepted loss | A gap from before format 3 lacks the fields of n1102 and n1104. A returning disk retires a gap's records even after their recovery, which may block a drain. With two erased disks and damaged packs, published txids were retired once, probably by n605. |
| Emptied bucket | Name lookups share 200 calls a second, so on 400 nodes healthy ones may count as silent. By the code, that gives `unavailable` and no wrong answer. |
| Upgrade | One mixed cluster ended `degraded`, with a retired log that a truncated segment kept. |

No tester ran clock steps on real processes, SeaweedFS under load, or a rotation of secrets or certificates.
