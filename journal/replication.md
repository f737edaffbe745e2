# Log replication protocol

The problem: acknowledge after two of three fsyncs, and lose nothing when one disk is erased or rolled back, without clocks and without the store on the commit path. The options below were rejected by counterexample while designing. Only the chosen ones were built.

## A lost fence

The owner pauses, members A and B are fenced, and the epoch is sealed. A then loses its disk, or just removes its sealed copy and restarts. The owner resumes, backfills A and acknowledges after the seal.

| Option | Outcome |
|-|-|
| Change the index to readmit a copy | Safe, but a member that restarts during a store outage never counts again. |
| Check only copies that return empty | A disk rolled back to just before the fence looks like a plain restart. |
| A random incarnation per load of a copy, valid after a later round that a validated member confirms, or a later read of an open index | Chosen. |

That alone is unsafe with one round of fences: A replies, loses its disk and is validated through B, and only then is B fenced. So a recovery fences twice and needs the same incarnations both times, which proves one instant at which the whole quorum was fenced. It costs one more round trip per recovery. Safety then no longer depends on the fence's fsync, so a member with a full disk can still take part.

## An empty disk against an empty log

If the owner dies just after opening an epoch, its members have no copy, look erased, and do not watch it. Counting absent copies is unsafe. Disk identifiers in the index would need the store after each disk change. So the empty copies are created before the index names them. From choosing replicas to the first commit took 20, 31 and 38 ms with an in-memory store.

## Backfill and rollback are one case

Instead of a "backfilling" flag, every message carries each copy's highest fsynced offset. A copy below its proof does not count, whatever the cause. A new member set is proposed only when one of its nodes holds everything acknowledged, and from then until the index write is known to have succeeded, quorums need both sets.

## Suspicion

Elapsed time would make a resumed member suspect at once, so the watcher counts ticks. Setting the index to recovering already stops a healthy owner, so the probes come first, in the last quarter of the timeout. With a 2 s timeout and an in-memory store, 1,000 unshipped entries were sealed 1.97, 1.98 and 2.01 s after the owner stopped.

## Latency

One client, three runs each, loaded shared machine (`BenchmarkLeader`).

| Storage | Owner only | Two replicas | Ownership round |
|-|-|-|-|
| tmpfs | 5.1, 5.0, 4.7 µs | 102, 105, 103 µs | |
| One virtual disk for all copies | 198, 206, 236 µs | 503, 488, 483 µs | 96, 81, 97 µs |

On tmpfs replication costs one round trip. On disk, one fsync plus one round trip would be about 300 µs. The other 190 µs are probably three fsyncs sharing one device; separate disks were not measured.

## What the simulation found

It found no bug in the state machines. It found two in itself:

- 8 of the first 10,000 seeds made no progress. The index was recovering while the leader still ran, so the members kept hearing it and nobody finished the recovery. The real stream writer stops the node at its next index write, which the model lacked. Liveness therefore depends on closing the leader when the writer is fenced.
- A removed fence was first detected at seed 1,064. The guess that independent random faults produce enough former owners was wrong: the sealed notification and the leader's own index read each act as a second fence. With a fault that reconnects the owner to its members before the store, and a defect that also ignores the notification, seed 1 detects it.

| Deliberate defect | First detecting seed | Violation |
|-|-|-|
| Removed fence | 1; 53 | Stale read; lost write |
| Skipped fsync | 27 | Lost write |
| Skipped validation of incarnations | 722 | Stale read |

100,000 seeds pass in 99 s on 12 cores: 597 million events, 167,873 seals and 84,810 attempted member changes. 30 seals lost frames to the undetectable rollback in `docs/replication.md`, which the checker counts separately. The liveness check excuses two cases that need an operator: several erased disks, and a permanently lost node that held one of only two copies.

The simulation models the index and the drivers. It does not run package `stream` or the service's goroutines; the loopback tests do.

## Rate

With 64 clients and one virtual disk, `go test -run '^$' -bench . -count 3 ./internal/replication` gave 62,000 to 75,000 commits a second without replicas, 29,000 to 30,000 with two, and 70,000 to 74,000 ownership rounds. That was before group commits were paced, at a load average of 25 to 35.

## Rules in detail

Under concurrent load, commits are grouped: the log is fsynced and sent once per `commit_interval`. A commit on a quiet node, a large transaction and a read are not delayed. Nor is that of a **sequential client**: a connection, stream or tenant whose last ten or so requests each came within 3 ms of the previous response. Above 16 concurrent requests for each core, those wait too, because that gives more commits.

| Event | Result |
|-|-|
| A member's disk is nearly full | It keeps half of `min_free_disk_bytes` above the reserve for its own tenants, and gets no frames while another member can acknowledge. If all are full, large transactions and tenants with a large log get `backlog_full`, and small commits continue. |
| A member is slow, down or out of disk space | Commits use another member. At most 8 MiB are in flight to it, and it catches up from the owner's file. After `T` of silence or `2T` of lag, a spare node is backfilled and replaces it. Without a spare, it leaves the index after `5T` without progress, and rejoins once it has caught up. |
| A member returns, on any disk | It counts again once another member, or else the store, confirms that the owner is not fenced. |
| No member is reachable | Commits and reads wait. |
| The owner is silent for `T` | A member fences the copies and seals the epoch, unless the owner or another member reports the owner alive. A member that reaches neither does nothing, unless it is the only member. |
| The owner is busy | The members wait for up to `6T`. |
| A member shares the owner's `failure_domain` | It is replaced once the owner knows a node of another domain. |
| The store is down | Commits continue. No recovery starts and no member is replaced. Each copy grows with the owner's unshipped log. |
| The store rolls back both copies of the stream index | The packs show it: each epoch stores one before it acknowledges a commit, and one before it adds a member. Recovery and restore advance the index from them. A seal replaces collected packs from any log copy that still has their frames. If none has, the index counts as lost. An abandoned stream is abandoned again. |
| A log entry does not continue its tenant's history | The epoch ends. The seal leaves out an outdated attach or detach entry. Any other may be an acknowledged commit, and needs `accept-loss`. |
| The owner's fsync fails | Every waiting commit fails with an unknown outcome, and the epoch is sealed. |
| The owner finds a damaged frame while it ships | The same. The seal takes the frame from a member. |
| The owner finds one while it backfills a member | Another member supplies it, or else the epoch is sealed. |
| Compaction or a restart finds a damaged frame in the owner's log | It reads that transaction from the store instead. The other records stay, except that a damaged first entry of a tenant in an epoch drops its records of earlier epochs. |

A copy is *intact* unless it is unreachable, empty, or behind: short of an offset that the store or another copy proves it once held, or damaged at a frame that no copy supplies. An intact copy may still have been rolled back while its node was down. It is *verified* if that is excluded: the owner's in the process that opened the epoch, and a member's once the owner has contacted it after its last start. The copy of a process that has been replaced does not count.

Otherwise the tenants wait, and the error names each copy's condition. No timeout ends the wait, because the silent copy may be the only one with the last commits. So a machine that is gone for good blocks a recovery if the owner crashes while that machine is still a member, or if it was the owner and a member crashes before the seal. Remove that node: that counts as the reply of an empty disk, and nothing is lost.

| Copy | Discarded once |
|-|-|
| A member's frames | Verified segments cover them. Those that the stored stream index covers go earlier if they exceed `max_log_bytes`, or if less than three times `min_free_disk_bytes` is free. The same holds after the member restarts or is replaced. |
| A member's copy of an epoch | The member has read the seal from the index, and the epoch's packs are compacted, or intact while its disk is that short of space |
| The owner's frames | Verified segments cover them |

A seal ships a damaged pack that the index does not cover again from the log. After the seal, the members read the uncompacted packs and large transactions, and write the damaged pieces again. So the loss of a pack together with the owner's disk loses nothing.
