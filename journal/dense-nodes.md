# Work that follows a node's tenants

## Problem

With 12,500 tenants on a node, creations fell from 110 to 43 a second, and an idle node used a quarter of a core. Profiles named three causes: each creation and claim rewrote and fsynced every tenant's manifest version, maintenance visited every tenant five times a second, and the whole stream index was uploaded every 5 s.

## Manifest versions

| Option | Result |
|-|-|
| Keep one file, and share its rewrite among waiting callers | Not built. Each rewrite still encodes every tenant, and the marks in that file change every second. |
| Append to `store-binding` | Not built. Release 0.4 would take the file for damaged, and lose its marks after a downgrade. |
| A file for each tenant | Not built. A failover would need an fsync for each, with nothing to share. |
| A second file, with a line for each group of changes | Chosen. It is rewritten once it has more appended entries than tenants, and after any failed write. |

The mutex is the group commit: its first waiter takes the changes of all. A clean stop still writes every version into `store-binding`, for a downgrade. After a crash 0.4 finds none, which is valid and less strict.

## Maintenance and standbys

A queue of due times needs a time for each condition, but most conditions are events: a database opens, a manifest or lifecycle state changes, or the backup releases log. Those events now put the tenant into a set, and it stays there while its database is open. Only an expiring fork has a due time. Low disk space still visits every tenant, because any deleted one may be evicted.

## Figures

`bilberry bench dense --nodes 3 --tenants 7500 --size-scale 0.01 --rate-scale 0.002 --poll-interval 5s --warm-up 6s --duration 10s --set idle_timeout=2s`, three alternating runs on 32 otherwise idle cores. The two changes were measured together; the first acts on creations, and both on the idle node.

| | Before | After |
|-|-|-|
| Median node with 2,500 almost idle tenants, cores | 0.092–0.111 | 0.053–0.063 |
| CPU time of the whole run, s | 415–486 | 380–400 |
| Creations a second, 256 at a time | 272–296 | 288–302 |

Wrong guess: that creations would gain much at this density. Their ranges overlap: 256 clients that each wait about 0.85 s allow no more.

A profile of the default scenario, on a node that used 0.79 cores:

| Work | Share |
|-|-|
| `/v1/positions`, polled ten times a second, which lists every tenant | 17.8% |
| Maintenance, for the open databases | 0.9% |
| Rebalancing, which samples every tenant | 0.4% |
| The binding and the versions | 0.2% |
| Writing the stream index | 0.1% |

## What stays proportional

**The stream index** is still written whole: 97 KB a second for each node of that scenario, beside 235 KB of packs. Deltas would save no request, would add a round trip to each read of a tail, and would change the record on which seals, rollback checks and rebuilds rest. Writing it less often would lengthen every reader's probe of the unindexed slots. Neither was built.

**The search for a stream's manifests** after an accepted loss or a lost index still reads every manifest of the cluster. It used to precede each later failover of that stream, so one unreadable manifest of any tenant blocked that failover. The indexed tenants now go first.

| Option for the search itself | Why it was not built |
|-|-|
| A marker for each owner and tenant | A PUT more in each creation and claim, and the result would depend on a listing being complete. |
| Skip the tenants that another stream lists as attached | Two claimers both attach before one wins, and the loser may be dead too. |
| Skip manifests by their `Last-Modified` | It would infer an owner from a clock. |

**An idle tenant** keeps one timer, for its hourly audit. That audit made 13 reads. Five were for a time record that format 5 never creates, and only the first audit and the scrubs make them now. Its daily verification still writes the manifest, with three PUTs: without that record a restart would report it as unverified. Those PUTs alone are $0.00045 a month, so the target of $0.0005 needs audits and their records by key range.
