# Reading one page of any txid from the store

## Problem

A fork, a rewind and a failover each rebuilt the whole database, and a past point could not be queried at all. A fork of 4 GB took about 8 s. A statement needs ten or twenty pages, so the cost should be a few round trips at any size.

All timings below are means of two iterations of `BenchmarkLayers`, on emulator profile `s3`, on a shared 32-core machine with a load average of 20 to 60. The history is synthetic: each transaction edits page 1, a sequential, a skewed and a uniform page. They compare designs; they are not the product's figures.

## Where the snapshot's block index lives

| Option | Result |
|-|-|
| A new object and manifest field | Not built. It needs the format gate, a rule in collection and in the scrub, and its loss would list a restorable generation as damaged. |
| **After the chunk list, in the same object** | The previous release parses only the first block, so nothing else changes. Readers of the list fetch 11 bytes more for each 128 KiB, about 5 MB at 60 GB (calculated). |
| **No index up to 8 chunks** | Such a snapshot has no list. Reading it whole is one round trip, and every later page is a cache hit. An index would add a serial PUT to each small snapshot. It also works on the previous release's small snapshots. |

The tops of the b-trees are recorded there too. The uploader has the database, and compaction does not.

## What an open source holds

Only its plan. Indexes, the transposed tail and blocks all belong to the node's cache, so 500 forks of a point share them and an idle fork costs nothing. With one LRU list, a scan would evict the indexes that each of its own reads needs. The cache therefore has two lists, and indexes may keep three quarters of it. A point whose indexes exceed that is restored whole instead of thrashing.

Damage is not remembered between reads. A full restore avoids a snapshot for good once one chunk fails. Here that would fail every page for the loss of 8 MiB, so each failing read plans afresh, and the plan changes only if the new one works.

A source can lose its last page-readable path, as when a repair stores history without hashes. It then restores into an unlinked file by itself, so no caller needs that case.

## Round trips

Counted by tests under simulated time, from a loaded manifest, at a txid inside a layer.

| | Serial round trips |
|-|-|
| Open, and page 1 | 2: the indexes, then the position's check beside the prefetch |
| The same after `PrefetchPoint`, or with a filled cache | 0 |
| A scan of 128 snapshot blocks | under 6, against one for each block |

## Scans

| Readahead | Page by page, empty cache |
|-|-|
| Blocks into the cache; each page replayed when it is read. 2 GiB, 64 layers | Stopped after more than 2 minutes at two thirds: under 12 MB/s |
| **Finished extents of 1 MiB, built concurrently.** 1 GiB, 32 layers | 324 MB/s |

The two rows differ in size, and the first would be about twice as fast with 32 layers.

**Wrong guess.** The store looked like the only cost of a scan. A page set is a list of varints, so by the code, finding one page decodes hundreds in each layer. An extent pays that once for 256 pages.

Leaves that are scattered in the file are followed through their parent: after three neighbouring children, the next ones are prefetched. A test reads 200 such leaves with 4 misses.

**Wrong guess.** Releasing the statement's core before every absent page looked free. Beside a neighbour with 1 ms slices, 1,000 cached pages took 0.99 s of simulated time, since each one queued again. The core is now kept for 200 µs, and the same scan takes under 0.2 s.

## One replay for pages and full restores

A full restore builds each 8 MiB range with the code that builds one page. It skips the tags, because it checks the database checksum. A block is skipped if later images replace all its pages.

| Restore without a file, same history | Txid-major segments | Layers | Hydration from layers, with tags |
|-|-|-|-|
| 1 GiB, 0.5 million transactions, 32 segments | 614 MB/s | 953 MB/s | 980 MB/s |
| 2 GiB, 2 million, 64 segments | 514 MB/s | 879 MB/s | 885 MB/s |

The txid-major segments have no merged sections. The patch log, deferred spans and the reader of merged sections all stay: stored data of earlier releases and a long uncompacted tail still need them.

## Not measured

- The separate gain in seconds of the early hedge, of the b-tree prefetch and of `PrefetchPoint`. A latency model gave 0.07 s for the hedge, and for the prefetch 0.05 s on a query and 0.4 s on a fork's first write. Two runs of `bench point-in-time` at 1 GB were void before their first sample, at load averages of 120 to 300: one write reached the 30 s timeout, and one node did not load its tenant in time.
- Peak memory of a restore from layers. It reserves up to 6 MiB for each of 32 workers, and up to 128 MiB of cache, where txid-major history reserves 168 MiB.

## Rules in detail

The **page reader** follows the same plan for single pages. It serves past SQL, sparse copies and in-place restores. Opening takes two round trips: every index and the pack tail, then the point's position beside the top of each b-tree. It checks that the snapshot, the layers and the tail join by checksum. A page then takes one round trip, and each of its versions is checked against a tag. Scans are read ahead. After losing an object it reloads the manifest and plans again. Whatever it loads belongs to the node's block cache, so forks of one point share it.
