# Bulk transactions, backlogs and outages

## Problem

All tenants share one log and one sequence of packs. A 60 GB transaction or one tenant's backlog must not delay the others, and an outage of any length must not fill memory.

## Design

The log is the only queue. With 8 packs unconfirmed, the writer stops reading it. A tenant may hold 4 MB of records in memory, about 90 ms of upload, and all tenants 48 MB. Beyond that the writer notes only a log range, which an upload reads by itself into a segment. Packs list the tenant as lagging until one of them references the segment.

A transaction that exceeds the limit is uploaded while its parts arrive. If it aborts, the upload is cancelled and its objects are ordinary tenant garbage.

Two defects of the first version were found by reading it:

- Uploads of uncommitted transactions queued for their two permits. A third transaction that committed meanwhile stayed behind two that might never end. Now an upload starts only when a permit is free, and committed ranges have six permits of their own.
- Alternating large and small transactions made alternating items, each large one with its own upload and pack interval. Now a transaction joins a range that is still waiting.

## Recovery after an outage

`TestLagRecoversAfterOutageWithCommitTimesIntact`: simulated time, 2,500 txn/s over 50 tenants, PUTs of 70 ms plus 45 MB/s, and 60 s in which each request hangs for 15 s. Encoding takes no simulated time. Three runs each.

| Variant | Until every tenant's lag is under 2 s |
|-|-|
| One series of attempts for each pack | more than the 8 s observed |
| A second series, with a 2 s timeout, beside the first | 2.2, 2.9, 3.3 s |
| The same, with the whole backlog in 8 MB packs | 2.3, 2.8, 3.0 s |

Requests that the outage left unanswered dominate, not the backlog. The first series keeps running without a timeout, so a slow upload still finishes. The separate segment gains nothing at this size (32 MB). It is there for backlogs that eight packs in flight cannot hold.

## Throughput

`make bench-stream`: a backlog of 1,000,000 transactions of 240 incompressible bytes, in-memory log and store, 2 cores of a busy machine.

| Tenants | txn/s, three runs |
|-|-|
| 1 | 603,000, 727,000, 732,000 |
| 50 | 894,000, 931,000, 1,026,000 |
| 2,500 | 297,000, 299,000, 339,000 |

## Limits

Each upload reads its whole log range, other tenants' entries included, so many large backlogs at once read the log many times. A seventh committed range waits for one of six uploads.
