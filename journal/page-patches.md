# Page patches instead of full pages

## Problem

Every transaction stays restorable for 30 days, so bytes per transaction set the storage bill. An
OLTP transaction changes a few hundred bytes but writes 4.4 pages, 18 KB. The goal was about 272 B
after zstd, which an earlier prototype had reached on its own data, at a few microseconds a page.

## Method

`BenchmarkSQLitePages` runs 20,000 transactions on real SQLite (400,000 rows, 4 KiB pages) and reads
the page images from its WAL. Sizes include page numbers and lengths but no record header, after
zstd fastest over batches of 2,000 pages. Sizes are deterministic. Times come from a shared, busy
32-core AMD EPYC, where the same OLTP encoding measured 2.1 and 3.2 µs in two runs.

| Workload | Pages/txn | Full pages, B/txn | Patches, B/txn | Encode, µs/page | Apply, µs/page |
|-|-|-|-|-|-|
| OLTP: update an indexed row, insert an event | 4.39 | 7,407 | 379 | 2.1 | 1.5 |
| Append | 1.12 | 110 | 88 | 2.2 | 0.7 |
| Insert with a random index key | 2.29 | 2,893 | 350 | 2.2 | 1.2 |

## Options, on OLTP

| Encoding | B/txn |
|-|-|
| Full pages | 7,407 |
| Keep, literal and zero operations | 1,003 |
| Plus copies shifted by 2 bytes (the cell pointer array) | 680 |
| **Plus copies from a hash index: stride 8, minimum match 16** | **379** |
| Stride 8, minimum match 32 | 376 |
| Stride 16, minimum match 16 | 378 |
| Stride 8, minimum match 8 | 410 |
| Stride 4, minimum match 8 | 412 |
| Stride 2, minimum match 8 | 414 |

Wrong guess: a denser index with shorter matches would catch small index cells and save more. It
costs 8 to 9% instead, probably because short copies replace words that zstd encodes more cheaply.
The three best settings are within 1%, so the first stayed. The index is built only after 24
consecutive literal bytes, so a small in-place edit never pays for it.

## The miss

379 B is 39% above the goal. The 90% of transactions that write at most four pages take 239 B, of
which the new text alone is 96 B. The other 10% split or rebalance pages and take 1,585 B, because
cells that move to a sibling page are literals there. The prototype's data was different, so the
two encoders have not been compared on equal input.

A copy from another page should remove much of that cost. It was not built: restore, merged
sections and lazy hydration all rely on a page depending only on its own patches.

## Composition

Copies read only the previous image, so `Compose` maps the second patch's copies through the first
patch's operations. It needs no page image, and compaction therefore needs no snapshot. After 20,000
transactions on a table that started with 2,000 rows, the largest composed patch was 4,104 B for a
4,096 B page. The hard bound is 4 bytes per page byte, for a page reordered byte by byte.

## Large values and search

The target was 0.6 of 0.4's backup CPU on `large-values` and `search`. A profile of all three nodes on `large-values` had 6.9 s: the match search 1.0, zstd 1.1 (once for the pack and once for the layer), system calls 1.1, and the collector and allocator about 0.9.

- The search now takes longer steps through a long literal run. Sizes in `BenchmarkSQLitePages` fell by 0.2 to 0.8%, probably because zero runs are now extended backward.
- Journal buffers come from pools and are no longer cleared before they are overwritten. They were half of `search`'s time in `makeslice`.
- The heap profile samples every 4 MiB. At Go's default it took 2 to 3% of the CPU time.

**A miss.** Two alternating pairs on an overloaded machine, with `one-server --size-scale 0.05 --duration 10s`, show no gain beyond their noise: `large-values` 16.6–17.3 ms a transaction in 0.4 and 16.2–16.9 now, `search` 2.1–3.4 and 2.3–2.8. By the profile, these changes can save about a fifth. The rest is compression, replication and the scheduler.

Not built: encoding against a page version in place, which would hold the store's mutex while it encodes, for a copy that is 1% of `search`. Nor was a dictionary for layers: a prototype saved 11% of `oltp`'s retained bytes, or $0.0009 of $0.021 for a million commits. That does not pay for a new block format in which one damaged object affects many.
