# Small tails

## Problem

Every tail was compacted after five minutes, with four PUTs whatever its size. A tenant with a commit every 10 s cost $0.25 a month in requests, against a target of $0.05. A node's two compaction jobs could also serve only about 1,450 such tenants.

## Options

| Option | Result |
|-|-|
| A longer `compaction_interval` | Not built. A busy tenant's restore would read up to 4 packs for each second of it, and a fork that commits once would keep its pack for as long. |
| One object with the small tails of many tenants | Not built. It would also bound a failover's reads, but the index, the seal, the rebuild and the mirror would all need pieces that replace pieces. |
| Defer a tail while its tenant keeps committing | Not built. A commit every 6 minutes would still pay for a compaction each. |
| At most one compaction of a small tail in 8 intervals | Chosen. The first tail after a load or a pause goes after five minutes, as before. No stored format changes. |

A deferred tail keeps more than its own bytes: every pack that has one of its pieces, and the node's log on both replicas from its first piece on. So the wait ends at the first of these limits.

| Limit | Bounds |
|-|-|
| 256 pieces, or 1 MiB | A restore's reads |
| 6,272 to 8,064 packs of the node since the first piece | A failover's reads |
| About `max_log_bytes`/32 of the node's log since then | The log on the replicas, and the bytes of those packs |
| Two thirds of the audit period, times 0.75 to 1.25 | The time for which a lost pack goes unnoticed |

## Figures

Whole nodes in simulated time, default settings, a commit of 100 bytes every 10 s, one run each. The dollars leave out the node's own pack and index writes.

| | Before | After |
|-|-|-|
| 2 tenants for 12 h, with merges and collection, without listings: PUTs; reads | 1,457; 2,784 | 175; 1,003 |
| Dollars a month for a tenant | 0.252 | 0.038 |
| 40 tenants for 90 min, at 4 packs a second: dollars | 0.227 | 0.037 |
| Then a power loss: packs read; every tenant writable, s | 544; 4.35 | 3,876; 4.60 |

The pack limit is a trade: at 4 packs a second it ends the wait after 30 minutes, and half of it would miss the target. The replica reads 96 packs at a time from the seal on, so 8,000 take about 3 s by calculation, of which the failover timeout hides one.

## Limits

A node that logs 1 MB a second reaches the log limit within five minutes, so its light tenants pay as before. Only the shared object would help those.

Wrong guess: that a quarter of the retention, which bounds `compaction_interval`, would do for the wait too. With a retention of an hour, a tail was then still uncompacted after 10 minutes, which a test of the clock noticed. The bound is a thirtieth.
