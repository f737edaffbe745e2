# Restore: partition the log, then write each page once

## Problem

Restore must run at the disk's write rate in under 1 GB of memory, whatever the history. Verification runs the same code and has no room for a 60 GB output file.

## Design

Writing the snapshot and then patching the file was rejected without being built: it needs random reads and writes, a second pass to hash, and a file. Instead the log is partitioned by the page ranges of the snapshot's chunks, spilling beyond 96 MiB. A worker then decompresses one chunk, applies that range's patches in order, hashes the result and writes it once.

Spilling would double the disk traffic of a VACUUM. Its blocks are already sorted by page, so only a reference to each goes into the partition, and the range's worker fetches it.

The planner takes the nearest usable snapshot and does not compare costs across generations, because a generation starts when replay costs more than a snapshot. After damage it starts again on another path, which repeats finished work but leaves one code path.

## Measurements

Emulator profile `s3`; a 32-core guest whose CPUs (load average 23 to 35) and ext4 disk were shared with other builds.

`bilberry restore` of a 1.1 GiB snapshot from a store on tmpfs, fsync included, three alternating runs:

| Output method | Seconds |
|-|-|
| Buffered writes, one fsync | 1.09, 2.19, 2.17 |
| **Buffered writes, `sync_file_range` after each range** | 4.98, 0.74, 0.88 |
| `fallocate` and `O_DIRECT` | 1.06, 0.98, 0.99 |
| `dd bs=8M conv=fsync` from tmpfs | 1.40, 2.05, 2.24 |

`O_DIRECT` was the steadiest, but it needs aligned sizes and file system support, hence a second code path. `sync_file_range` has the best median. Its 4.98 s run was the first of the series; we did not find the cause.

| Case | Result |
|-|-|
| 3 GiB without a file | 2,404, 2,915, 2,997 MB/s |
| 3 GiB to a file, store on the same disk | 207 (just after the store was written), 1,504, 1,414 MB/s |
| 10 MiB to a tmpfs file, manifest read included, mean of 20 | 132 ms |
| The same with the stream's tail and 300 pack pieces | 354 ms |
| Peak resident memory, 1.1 GiB snapshot | 301 to 304 MiB |
| With 800,000 transactions | 483 to 621 MiB |
| With those and a rewrite of every page | 777 and 780 MiB, near the command's 800 MiB garbage collector limit |

The network roofline of 48 requests in flight is about 6 GB/s (8 MiB per 30 ms plus 35 ms of transfer). We reach half of it without a file; with one, the disk is the limit.

## Direct I/O after all

The choice above was wrong for a busy guest. `bilberry bench restore` gave 160 MB/s, 27% of the disk's rate in that run. The time was in the kernel. Our explanation is that buffered writes to one file take its inode lock, so one core at a time fills the page cache. Seconds for 1.53 GB through the CLI, alternating, at a load average of about 170:

| Output method | Wall time | System time |
|-|-|-|
| Buffered, 48 workers | 8.12, 8.51, 4.68 | 8.0, 6.2, 3.6 |
| Buffered, 32 workers | 8.33, 5.96, 6.26 | 8.9, 5.2, 4.7 |
| **`fallocate` and `O_DIRECT`, 32 workers** | 1.42, 1.47, 1.87 | 0.7, 0.8, 1.0 |
| `dd oflag=direct conv=fsync` | 1.40, 1.70, 1.28 | 0.3, 0.3, 0.2 |

Files under 64 MiB stay buffered, because a node reads a small fork again at once.

## A node's restores share a budget

Each restore was bounded, but their number was not: 40 simultaneous forks of 50 MB took a node to 3,620 MB. A restore for a fork, move, failover or download now reserves its estimated memory first. Its chunk and page buffers are outside the Go heap, where the collector would double them. The same forks peak at 467 and 483 MB, and their median time fell from 7.2 s to 4.4 s (busy machine; the two changes were not timed separately).

Restores of up to 256 MiB share 160 MiB and larger ones 400 MiB, so a small tenant never waits for a 60 GB one. A medium one can. Scheduled verification is outside this budget and is bounded by its job queues.
