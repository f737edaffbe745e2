# Page-major layers instead of merged sections

## Problem

History in txid order scatters a page's patches over every block of a generation, so a fork, a failover or a query of the past had to restore the whole database. [Merged sections](merged-sections.md) shortened that restore, but added a third or more to the stored history and gave no access to a single page.

## Method

`go test ./test/layouts -bench Layouts -benchtime 1x -workload W -size BYTES -transactions N` captures a workload's patches from the real engine, and stores them in each layout in memory. Segments are cut where a node would cut them, at 16 MiB of packs. Sizes are exact. **Times are single runs on a shared 32-core EPYC at load 15 to 70**; equal work varied by up to a third. Every layout here includes the full images that capture now writes.

## Layouts

`oltp`, 1 GB, 1.2 million transactions, 30 segments, 8 cores. The snapshot alone restores in 0.3 to 0.7 s. A page is chosen by a random patch, so hot pages weigh most, and is read at the last txid without a cache.

| Layout | B/txn | After the merge | KB read per page | After the merge | Write, CPU µs/txn | Full restore, s; CPU s |
|-|-|-|-|-|-|-|
| Txid order, no merged section | 360 | | 432,000 | | 10 | 7.6; 10.5 |
| Layers, 32 KiB blocks | 337 | 325 | 304 | 28 | 18 | 1.2; 7.2 |
| 64 KiB | 324 | 313 | 592 | 46 | 16 | 1.2; 7.2 |
| **128 KiB** | **312** | **302** | 1,154 | 76 | 14 | 1.0; 6.0 |
| 256 KiB | 302 | 292 | 2,268 | 119 | 13 | 1.0; 6.2 |

Each doubling saves 3 to 4% for 30 days and doubles what a cold page reads. A 128 KiB block is under 1 ms of transfer beside a round trip of 30 ms, but decoding one from each of 30 layers already takes 7 ms of CPU. At 256 KiB it is 12 ms.

Bytes per transaction of the other workloads, at 100 to 200 MB. `documents` and `counters` were measured only after the format was final.

| Workload, transactions | Pack pieces | With hashes | Txid order | Layers | Merged |
|-|-|-|-|-|-|
| `oltp`, as above | 366 | 408 | 360 | 312 | 302 |
| `append`, 300,000 | 144 | 161 | 135 | 118 | 118 |
| `indexed`, 60,000 | 1,086 | 1,165 | 1,085 | 1,014 | 982 |
| `queue`, 50,000 | 1,150 | 1,269 | 1,151 | 1,070 | 1,065 |
| `search`, 6,000 | 16,014 | 16,116 | 16,005 | 13,472 | 13,655 |
| `large-values`, 1,500 | 50,844 | 50,900 | 50,856 | 52,524 | 52,471 |
| `documents`, 30,000 | 1,672 | 1,748 | 1,667 | 1,705 | 1,691 |
| `counters`, 100,000 | 111 | 192 | 96 | 90 | 82 |

Layers are 2 to 3% larger where transactions write new text, whose blocks are half as large as before. Hashes cost 8 bytes a patch in packs, which is 72% for `counters`, and are not retained.

## Each change's own gain

Bytes per transaction with 64 KiB blocks; `oltp` is 200 MB and 120,000 transactions here. Each row adds to the one above.

| Change | `oltp` | `indexed` | `queue` | `append` | `search` | `large-values` | Kept |
|-|-|-|-|-|-|-|-|
| Page order with tags, one zstd frame | 350 | 1,090 | 1,169 | 125 | 17,940 | 54,242 | yes |
| A frame for each column | 331 | 1,034 | 1,126 | 124 | 17,870 | 54,211 | yes |
| Patches from 128 bytes in a column of their own | 331 | 1,029 | 1,105 | 124 | 17,852 | 54,198 | no |
| Entropy coding of literals without any match | 329 | 1,026 | 1,100 | 124 | 13,715 | 54,194 | yes |
| zstd's default level | 321 | 1,014 | 1,068 | 120 | 13,030 | 52,685 | no |
| Its next level | 320 | 1,004 | 1,068 | 120 | 12,925 | 53,169 | no |

We expected a higher level to pay, since storage costs far more than this CPU time. It saved 1 to 5% for 1.5 to 2.4 times the CPU, on workloads that already miss their CPU target.

## On a running cluster

`bilberry bench one-server --duration 60s --size-scale 0.5`, three alternating runs each on the same busy machine. Every sampled restore was exact. The new build also has the other changes of its time, such as standbys.

| | Previous release | With layers |
|-|-|-|
| Retained B/txn | 488, 482, 488 | 348, 348, 348 |
| Uploaded at all levels, B/txn | 946, 937, 938 | 856, 861, 873 |
| Backup CPU, µs/txn | 539, 392, 383 | 541, 507, 414 |
| Lag, s | 0.56, 0.53, 0.53 | 0.55, 0.64, 0.63 |
| Write requests a second | 5.2, 5.2, 5.1 | 6.4, 6.3, 6.4 |
| Dollars per million commits: storage; requests | 0.011; 0.010 | 0.008; 0.017 |

The extra requests were not traced. A minute has neither a snapshot nor a final merge.

## Merging

The final merge joins 64 layers. It saves under 4% of the bytes, except for `counters`, and costs one more upload and 14 µs a transaction. Its purpose is the page read, which needs 15 times fewer bytes above, and the index, a third of those that it replaces. Merging 64 layers into 470 MiB through the emulator's `s3` profile took 39 s with two background cores, and at most 173 MiB of live heap.

Reading records back is the price of page order. The last 200 transactions of that layer took 0.6 s, and 200 from its middle 2.6 s, because most blocks span them. Rewinds and standbys read the end of a history.

## When a generation ends

Merged sections had also postponed snapshots. Under the [old budget](generation-replay-budget.md) without them, the tenant above would store a 369 MB snapshot every million transactions, more than its history. Layers therefore get a further budget of nine times the database plus 384 MiB, at most 16 GiB. Calculated for `oltp` at a constant size:

| Database | Transactions a generation | Snapshots, B/txn | With history |
|-|-|-|-|
| 100 MB | 0.9 million | 40 | 342 |
| 1 GB | 5.7 million | 65 | 367 |
| 4 GB | 12 million | 125 | 427 |
| 60 GB | 54 million | 410 | 712 |

So a busy tenant meets the target of 370 B only up to about 1 GB. Without the limit, a 60 GB generation would have 150 merged layers, whose indexes every fork must read first.

This slows the full restore of the worst point. In one run of `BenchmarkRestoreAtReplayBudget`, at a load of 60 to 300, 1 GiB took 5.9 s after 9.5 million transactions, against 1.1 s for the snapshot. That misses the former limit of three times the snapshot plus 1 s. 2 MiB took 1.0 s and 32 MiB 0.5 s. Forks, rewinds and failovers no longer wait for that restore.

## Verification

`TestNoPlantedFaultYieldsAWrongPage` plants each fault after the tags are computed and before every checksum and index. It then reads every page at every txid: 7,860 reads for each of a wrong base, a missing middle or last layer, swapped layers, a dropped run or patch, a flipped bit and a wrong txid. Without checks each fault gives wrong pages, from 10 for a wrong txid to 3,480 for a wrong base. With them none does.

A patch whose txid is too high is skipped by a reader that stops at its target. The reader must therefore check the first run after the target too. It ignores damage to that block, or `lost` would have to start earlier.

## Other decisions

- **Page sets are lists in the block index**, not one Elias-Fano set. Every block read then checks its share of the set, and no second structure can disagree with the index. The merged index above takes 198 KB.
- **The index is derived data.** Its checksum covers the uncompressed bytes, so one that is rebuilt from the blocks is proved equal. Otherwise one flipped bit would lose a whole layer.
- **No spill files.** Compaction frees a full disk, so it must not need one. It starts another layer at 64 MiB of memory. One transaction is in page order already and is streamed, by the stream writer itself: 202 to 243 MB/s, against 93 to 216 in txid order.
- **The format gate acts in one place.** The log drops the hashes while it is closed, and everything after the log follows the data.
- **History without hashes is not converted.** Computing its tags needs a restore of each generation, and it expires within the retention. It stays in txid order, and the tenant starts a new generation.
- **Hashes that do not balance do not stop compaction**, which would fill the log. Those records stay in txid order too.

## Wrong guesses

- Layers of a 16 MiB tail are about 12 MiB, the size from which a segment was left alone. Many would have been merged twice, so that size is now 8 MiB.
- The collector assumed that one segment replaces the whole of another. A backlog can now become several layers, and only the first was read before the deletion.
- A part of a transaction was limited by its patch data alone. With hashes, 65,000 tiny patches exceed a log frame.
- `lost` can be too long: a later truncation or image can make a damaged block irrelevant. Listing those points as restorable would be unsafe, since a later merge can make them depend on the block again.
