# Page store and checkpoints

## Problem

The node log holds patches, which are not idempotent, so recovery must know exactly which txid the
database file holds. A checkpoint must also not pause the writer, wait for a snapshot that lasts an
hour, or delay the node log's fsync (target: p99 15 ms). And a patch computed against a damaged
local page would carry the damage into the backup.

## Design

Committed pages stay in memory as versions; one that no view reads is recycled at the next commit
of its page. A checkpoint starts at 64 MiB of versions, at 100,000 transactions, after a spilled
transaction, or when the node's budget is half used. Writers wait only at 224 MiB, at 16 spilled
transactions, or when the budget is exhausted. A checkpoint does this:

1. Wait until its target txid is durable in the node log, and reserve disk space for growth.
2. Write the journal; fsync it and the directory.
3. Save undo images for older views; fsync those of snapshot views.
4. Write a header that names the journal; fsync.
5. Write pages and hashes in ascending runs; fsync.
6. Write a header that names no journal; fsync; remove the journal.

After an error in steps 4 to 6 the versions stay in memory and all three steps are repeated,
because Linux marks the data of a failed fsync clean.

These alternatives were rejected by reasoning and not built:

| Alternative | Why not |
|-|-|
| No journal; replay the node log over a half-written file | A patch applied twice, or to a torn page, is wrong. |
| No step 4; apply any valid journal at start-up | A journal damaged after its fsync looks like an unfinished one, and a mixed database would be served. |
| Checkpoint only up to the oldest view | One slow export makes dirty memory unbounded. |
| Append-only spill and undo files with an offset map | 15 million map entries for 60 GB. A sparse file needs a 2 MB bitmap, and shares its code with the database file. |
| Subtract the stored hashes of truncated pages without reading the pages | A damaged hash would enter the logged checksum. |

## Pacing writeback

`BenchmarkCommitLatencyDuringCheckpoints` offers 2,000 txn/s to a 1 GiB database for 12 s (four
checkpoints) and fsyncs a log on the same ext4 disk. Cells are p99 / p99.9 in ms from the scheduled
time. Variants ran alternately on a 32-core AMD EPYC whose disk other jobs were using; run 2 was
slow even without checkpoints. No writer waited for a checkpoint in any run.

| Variant | Run 1 | Run 2 | Run 3 |
|-|-|-|-|
| No checkpoints | 1.8 / 3.7 | 8.6 / 49 | 3.1 / 7.5 |
| Write everything, then fsync | 11.0 / 19.5 | 89 / 130 | 6.3 / 22.8 |
| **`sync_file_range` after each 1 MiB or 64 writes** | 5.4 / 9.9 | 54 / 100 | 6.0 / 12.2 |

Pacing halves p99.9 in the two quieter runs. Checkpoints still add 3 to 4 ms at p99 in those, and
run 2 misses the target. Other batch sizes were not tried.

## Other costs

| Operation | Result, range of 3 runs |
|-|-|
| Read, change and commit 5 pages in memory | 10.6 to 12.1 µs, 2 allocations |
| Read and check one page from the kernel's cache (two `pread` calls) | 2.2 to 2.3 µs |
| Rewrite 256 MiB, commit and checkpoint | 326 to 369 MB/s |
| Verify 256 MiB from the kernel's cache, 8 workers | 5 to 7 ms |

A bulk commit adds 19 MiB of live heap, at 256 MiB and at 1.5 GiB alike. It was 59 MiB until each
batch's patch buffer was sized once: patches kept every array that `append` had outgrown.

## Wrong guesses

- **Only the lock-byte page is never written.** That holds in WAL mode. In rollback-journal mode,
  inserting and deleting a 200 KB random blob in one transaction left 47 of 50 pages zero: SQLite
  skips pages that it allocated and freed. All such holes are therefore logged as zero pages. Replay
  still rejects a record that lacks a growth page.
- **A header that names no journal allows removing the journal.** Crashing at each file operation
  in turn disproved this. If the process dies before step 6's fsync, the restart reads the header
  from the kernel's cache; a later power loss brings back the header that names the removed journal.
  Open now rewrites and syncs the header first.

To check the crash tests themselves, six steps were removed one at a time: the durability wait,
step 4, and the fsyncs of the journal, directory, undo files and database. Each removal failed a test.

## Lost writes

At first a stale page passed the per-page check if the write of its hash was lost too.
[Hash digests](hash-digests.md) closed that gap.
