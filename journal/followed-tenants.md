# Followed tenants: time, the initial copy and the cutover

[Followed tenants](../docs/internals/following.md) describes the result. [WAL capture](wal-capture.md) has the agent's side.

## The time of a commit

An agent that was offline for an hour delivers commits whose times precede the closed time of every stream. A reader that trusted the stream would already have answered those times with an older txid.

| Option | Result |
|-|-|
| The time of arrival | Always consistent, and wrong by the length of the outage |
| A closed time for each tenant in the stream | Seals, claims, detachments, dormancy and the mirror each need a second rule, and every idle file needs an event in a pack |
| A separate map from txids to times | A second record on the commit path, which every reader and copy must keep in step |
| **The application's time in the commit, and one more check in the reader** | The streams are unchanged. The check can only turn an answer into an error. |

The check needs the next txid or a watermark. A watermark names its txid, checksum and count of periods, and the owner accepts it only for its published head, so an old copy of it is still true.

## Where watermarks are stored

| Option | Store requests for 2,500 idle files, every 3 s |
|-|-|
| In each manifest | At least 2,500 writes |
| One record for each node | One write for each owner, and a reader must know every former owner |
| **One record for each agent** | One read and one write |

Only the last was built. On `bilberry dev` with 3 nodes, 2,500 idle files cost each node 4 to 6% of a core. The whole cluster, with its own background work, made 52 PUT, 303 GET and 32 HEAD requests in 30 s.

## The initial copy

| Option | Result |
|-|-|
| An empty tenant and one large txid 1 | Txid 0 is a state that the file never had, and the whole database passes through the log |
| One txid for each part | Txids that are not databases |
| **A file on one node, which becomes txid 0 as an import does** | The loss of that node restarts the copy |

## The cutover

Everything whose time grows with the database runs before the fence: hashing the file, and an import's checks. Under the fence the owner compares the txid, the checksum and the schema cookie. The price is that rows written after the checks began are not checked. An index that an import would rebuild is refused, because a rebuild would make the two sides differ.

`TestCutoverPause` times the start of the application's last commit to the end of the tenant's first write. It ran with 3 nodes and the emulator's `s3` profile, alternating sizes, at a load of 45 to 145 on 24 cores.

| Size | Pause of each run |
|-|-|
| 10 MB | 0.27, 0.27 and 0.21 s |
| 400 MB | 0.40, 0.28 and 0.27 s |
| 4 GB | 0.34, 1.002, 0.34, 0.45 and 0.22 s |

The run of 1.002 s was at a load of 145. At 4 GB the copy took 35 to 48 s and the checks 11 s. On an idle machine, one run at 10 GB paused for 0.42 s.

## What failed

- The mirror could hold commits that were newer than its first copy of the manifest, and then resolved a time in a period that was not captured. It now copies a new period before any later commit.
- A copy that another tool made has no such order. `cluster recover` marks the times after its compacted position as uncertain.
- A later watermark replaced the one from before a gap in the txids. The manifest now keeps it in `gap_watermarks`.
- With both copies of the source's manifest damaged, the mirror copied commits without the period before them. Holding the stream would delay every other tenant on it, so the mirror sets `missed_announcement` instead.
- Four more cases reproduced: a first copy that stalled before its fence, a manifest that was absent instead of damaged, a round that skipped the announcement, and a target that could not read its own manifest. Two rules cover them. A followed tenant's state comes only from a source manifest that was read after the target's existed. An index gets commits only after the target's manifest, if any, has each possible announcement or was swapped; otherwise the stream waits.
