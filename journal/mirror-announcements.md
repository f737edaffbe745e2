# Packs announce manifest changes

## Problem

Each [mirror](mirrored-packs.md) process listed every manifest witness every 2 s, listed the streams every 10 s at one request for each, and read every manifest once an hour. All three grow with the cluster, and the first two again with the number of shards. For a million tenants, one listing is 1,000 sequential requests, so a revocation would wait minutes, and the hourly pass alone would cost about $2,600 a month (calculated: nine GETs a tenant).

## Options

Only the last was built.

| Option | Result |
|-|-|
| List less often | The cost falls and the delay of revocations rises by the same factor. |
| Derive changes from the stream index | It shows compactions and moves, but no revocation, deletion or setting. |
| A change log of its own for each node | One more PUT for each node and interval, also in clusters without a mirror. |
| A log entry for each change | It would survive a crash, but needs a new entry kind in the replicated log. The listing covers a crash anyway. |
| **A list in the next pack** | About 19 bytes for each change, and no request. Chosen. |

## Design

- The owner announces each revision once, from the one place where it learns of a manifest. That includes the manifest with which it adopts a tenant, so creations, claims and moves need no code of their own. An announcement causes no pack: an idle node's heartbeat follows within 5 s.
- The cutter takes the announcements after its scan of the log. So a commit that follows the reply to a revocation is in the same pack or a later one. The mirror's round writes announced revocations and deletions into the mirrored manifests before it swaps its index. Without that step, `TestNoCommitThatFollowsARevocationOrDeletionIsMirroredBeforeIt` fails.
- Shards divide streams by node and tenants by id. The process that reads an announcement acts on it, whoever has the tenant, since every write is a swap. The tenant's own shard finds the change again in its listing, and alone reports and scrubs it.
- The listing runs once a minute, or at ten times its own duration. A process that skips slots reads those tenants' manifests instead. The hourly pass is gone: the [scrub](mirror-repair-and-scrub.md) compares each tenant once a week.
- New streams are found by one HEAD for each node of the cluster record. A first version probed only after an abandonment, which would have missed a node that takes its next stream for another reason.

## Measured

`go test ./test/mirror -run XXX -bench Following -benchtime 1x`: three nodes with default settings, 150 tenants that commit twice a second, both emulators with the S3 profile, 7 minutes. The three runs were simultaneous, on a machine whose load average reached 290.

| | | | |
|-|-|-|-|
| Worst tenant's loss, s | 18.2 | 25.7 | 21.5 |
| GETs for each pack, absent slots included | 1.03 | 1.03 | 1.03 |
| Share of the cluster's request dollars | 27.0% | 26.6% | 26.4% |
| MB read; written; written by the cluster | 134; 109; 165 | 133; 108; 163 | 133; 108; 163 |

One earlier run on a quieter machine had a worst loss of 11.3 s, and 26.0% with the process's start included. The mirror made 24 LISTs in 7 minutes; [before](mirrored-packs.md#measured), it made 53 in one.

**The target of 25% is missed.** In the third run, PUTs were 45% of the mirror's dollars, pack GETs 19%, and other GETs 34%. Each write is preceded by four GETs of the cluster records. Concurrent writes share those, so a larger cluster should pay less for them, which was not measured. Rounds of 15 s would give about 24% (calculated), and were rejected: they take 5 s from the margin that the loaded runs needed. An idle cluster's share is far higher, since a round still writes the index to close time.
