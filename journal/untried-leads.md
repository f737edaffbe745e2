# Leads that nobody has reproduced

Independent testers noted these while they checked the [fixes](bugs). None is confirmed, so none is a known issue.

| Area | Lead |
|-|-|
| Streams | After a refused script of the Go driver, a different script runs in the open transaction, although the client may expect the first one's conditional `ROLLBACK` to have ended it. |
| Streams | The refusal of a token that names another tenant, such as an expired owner token on a fork, waits 250 ms and not for its report, so a slower report may follow the next write (see n206). |
| Failover | An owner that cannot connect outward may take 34 s to fail over. |
| Accepted loss | A gap from before format 3 lacks the fields of n1102 and n1104. With two erased disks and damaged packs, published txids were retired once, probably by n605. |
| Emptied bucket | Name lookups share 200 calls a second, so on 400 nodes healthy ones may count as silent. By the code, that gives `unavailable` and no wrong answer. |
| Disk space | After a deletion on a full disk, the freed space was briefly taken again, below `min_free_disk_bytes`. It was free 8 s later in the run that waited. The restore that proves the files redundant may be the cause. |
| Clocks | After a pause of the machine, a timestamp shortly before a creation or fork may select the initial state instead of `point_expired`. |
| Upgrade | One mixed cluster ended `degraded`, with a retired log that a truncated segment kept. |

No tester ran clock steps on real processes. SeaweedFS under load and rotations of secrets and certificates were run, without a find.
