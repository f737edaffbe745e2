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
