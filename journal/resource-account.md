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
