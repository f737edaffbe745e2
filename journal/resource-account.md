# One account of a node's resources, and disk space

## Problem

Free space was sampled every 200 ms, and checked only when a transaction started. 100 forks of one owner token all passed the same check, and one `INSERT ... SELECT` was never checked again. Both filled the disk, and the neighbours got `backlog_full`. A refused tenant could not `DELETE` or `DROP`, and deleting it freed nothing until its compaction interval and `idle_timeout` had passed. Memory and connections had the same fault with other numbers, so all got one mechanism.

## Shares

| Option | Why not, or why |
|-|-|
| An equal or fixed share for each tenant | A node has 1 to 2,500 tenants, and one of 60 GB must fit beside small ones. Not built. |
| A quota that the operator sets | The default would protect nothing. Not built. |
| **A total of at most a multiple of what stays free** | It needs no count of tenants. The largest owner is refused first, and leaves room in proportion to its size. |

Large owners that come one after another each leave a fraction of the remainder, so the pool also has a headroom. Reserving and releasing costs 83 ns without contention and without a meter.

## Disk

The disk is also written without reservations, by logs, replica copies and other processes. The pool therefore calls `statfs` before each growth, and subtracts only what is reserved and not yet written. Databases and logs are recorded every 200 ms, which affects the shares but never the free space.

A transaction reserves each page four times: spill file, log, journal and growth. That is its worst case, and it is pessimistic for pages that compress: on a disk of 2 GiB an endless insert of zeros was refused after 381 MiB had been written. Reserving the log's bytes exactly at commit would refuse later, but leave aborted parts in the log and on two replicas. It was not built.

The priority of a transaction comes from its pages, not its text: a trigger can make a `DELETE` insert without end. The text only decides whether it passes the log limit, for a fixed number of bytes, and whether a transaction without growth may use the reserve.

Forks share their source's total only if an owner token made them. An administrator's forks of a template are different customers, and one must not stop the others. The share is a local file, because an earlier release refuses to rewrite a manifest with an unknown field.

## What failed

Runs on real processes, with disks of 2 GiB and a reserve of 512 MiB:

| Version | Result |
|-|-|
| Transactions, forks and SQLite's temporary files reserve | Deleting a full tenant took the disk to 0 bytes, and 373 neighbour commits failed. The restore that proves its backup spilled its history, and could never finish. |
| Backup jobs reserve too, and eviction takes a snapshot if that is refused | 1,348 MB freed in 6.6 s, no neighbour error, but only 521 MiB free at the lowest. With four tenants that rewrite 4 MB rows, 50 neighbour commits failed: each writer left 1/63 of its total, 5 MB, and the log allocates up to 64 MiB at once. |
| Owners also leave a part of the reserve, as an alternative bound | All large owners then had the same limit, and a neighbour of 75 MB was refused together with forks of 180 MB. |
| **That part is added to the proportional one** | No neighbour error in the three scenarios. 1,219 MB freed in 11.8 s with the snapshot in the background, and 617 MiB free at the lowest. |

The neighbours' latency missed its limit in these runs: p99 was 573 ms during the forks, 53 ms at the disk limit and 135 ms during the rewrites. The machine's load average was up to 380 and other processes used up to 1.4 of the node's 2 cores, so the runs do not show what scheduling the forks' restores gains.

A refusal inside a transaction makes SQLite roll it back, while `backlog_full` invites the client to repeat only that statement. The session now ends instead.

`TestForksOfOneOwnerTokenShareItsDiskSpace` failed in 8 of 24 runs. A refused insert had first rewritten a page at a higher priority, and its store kept those 74 KB for the next transaction. 14 refused forks so took 1 MB beyond their limit, out of the 3 MB that they leave to the neighbour. A refusal now releases that amount: 48 of 48 runs passed, each with more than 1.1 MB of the neighbour's share left.

## Cost

`BenchmarkSmallCommitInMemory` in µs, alternately on the same loaded machine: 14.4, 16.7, 15.4, 16.1 and 12.8 before, and 15.4, 13.8, 15.3, 14.6 and 15.1 with a metered pool. The difference is below the noise. A store keeps 64 KiB or more reserved, so a commit that rewrites pages that are already dirty does not touch the pool.

## Rules in detail

During a store outage the node log grows. Utilization is the larger of the retained log over `max_log_bytes`, and a disk measure that is 75% at twice `min_free_disk_bytes` free and 100% at `min_free_disk_bytes`. A tenant is heavy if it holds at least the mean share of the log, and for the disk measure also 1/32 of `min_free_disk_bytes`.

| Use | Size |
|-|-|
| Databases | Their size, plus a hash for each page |
| Tenants that moved or failed over | Their databases and logs, until the node has read them back from the store |
| Deleted tenants | Their databases, until they are dormant or space is low |
| Own log | `max_log_bytes`, plus an eighth (at least 128 MiB) that is released but not yet removed |
| Replica copies | The uncompacted logs of about two other nodes, up to `max_log_bytes` each. When space is short, only their unshipped part: a few seconds, or more in an outage. |
| Snapshot, export or read transaction in progress | The pages that change meanwhile |
| Permanent fork, import, restore or download | The database once more |
| Restore or verification of a long history | Its changes, if they exceed 96 MiB |
| Transaction, until its checkpoint | Up to four times the pages that it writes |
| `VACUUM` | Up to five times the database |

Work reserves disk space before it writes, from what is free above `min_free_disk_bytes`. That reserve is for log files and replica copies. A transaction reserves page by page, and a fork, claim or move before it downloads. A refusal is `backlog_full`, or `SQLITE_FULL` for SQLite's temporary files, and states the share.

A tenant's **total** is its database, log and reservations. Forks that its owner tokens make count towards the same total. The larger the total, the more it must leave free, so the largest tenant is refused first and smaller ones keep writing.

| Work | Leaves free, of the total | Plus, of the total or `min_free_disk_bytes`, whichever is less |
|-|-|-|
| Fork, import, download, large sort, growth by over 1 MiB in one transaction | 1/15, and at least 1/16 of the node's space | 5/8 |
| Smaller growth, creation, backup jobs | 1/31 | 1/2 |
| Transaction without growth, claim, move, in-place restore | 1/63 | 3/8 |

- Reads and exports continue. With `--txid` or `--timestamp`, `tenant export` is a download, which needs space; `bilberry restore` needs none on a node.
- Open read transactions keep the pages that change after they began. When a write needs that space, those after the oldest keep only 8 MiB or 1/16 of the database: the others fail with `backlog_full`, oldest first, and their streams end.
- `DELETE`, `DROP` and `PRAGMA incremental_vacuum` are admitted, also after `BEGIN IMMEDIATE`. If another write of the transaction is then refused, the transaction is rolled back and its stream ends. Such a transaction may take half of the remaining space, or a quarter of `min_free_disk_bytes` from the reserve. `DROP TABLE` and `DELETE` without `WHERE` write few pages; split a larger `DELETE` if it is refused.
- While other writes are refused, deletions may add a quarter of `max_log_bytes` to the tenant's log, or of `min_free_disk_bytes` if the disk is the cause.
- Later inserts reuse the freed pages. `VACUUM` returns them to the disk.
- Space is low below three times `min_free_disk_bytes`, when three quarters are reserved, and for 10 minutes after a refusal. The node then removes each deleted tenant's files as soon as it has restored them from the store.
