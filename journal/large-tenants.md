# Large tenants: 60 GB, VACUUM, moves and bulk segments

## Problem

Nothing over 3 GB had been run. `make test-large` now runs one large tenant beside 49 neighbours on real processes, with profile `s3`. To fit 60 GB on one machine, it frees the source file while importing it, hashes the export, and deletes the live database before the restore.

All runs shared a 32-core guest with other work. Databases and restored files were on tmpfs, and the logs on ext4, so checkpoints cost less than they would on a disk.

## Snapshot through faults and two kills, at 2,000 txn/s

One run of each size. Each restored exactly and sent no finished chunk again. Lag and failures exclude the 2 s before each kill and the restart.

| | 60.4 GB | 10.1 GB | 6.0 GB | Limit |
|-|-|-|-|-|
| Load average of the machine | 170 before, 50 after | 15 to 20 | about 300 | |
| Snapshot, restarts included | 280 s | 50 s | 34 s | |
| Checkpoint journal | 61 MB | 58 MB | 63 MB | 256 MB |
| Node memory | 1,307 MB | 846 MB | 891 MB | 2,000 MB |
| Neighbours' maximum lag | 0.60 s | 0.46 s | 0.58 s | 2 s |
| Maximum lag across a kill | 4.6 s | 2.9 s | 3.2 s | |
| Transactions refused or not sent | **5.5%** | 0 | 0 | 0.1% |
| Restore | 794 MB/s, 486 MB | 1,088 MB/s, 375 MB | 528 MB/s, 331 MB | 1,000 MB |

**The first 60 GB run failed the test on refused transactions**, as did a 5 GB run at a load average of 370 (37%). The tenant fell more than 10 s behind its load. We attribute that to the oversubscribed CPUs.

The unchanged test passed at commit `4d2f5d8`, at a load average of 16 to 25: none of 453,861 transactions failed, the snapshot took 235 s through 515 upload faults and two kills, the journal peaked at 66 MB and the node at 1,228 MB. The neighbours' lag was 0.58 s, or 3.7 s with the kills. The restore was exact, at 1,000 MB/s in 557 MB. The busy tenant's commit p99 was 294 to 503 ms in the three processes, far over the 15 ms target; benchmarks ran beside it, and most of the store shared the log's disk.

In the 10 GB run, commit p99 was 111 ms in the 4 s of the requested snapshot, and 27 ms in their second half. During the resumed background snapshot it was 13 and 19 ms, once the restart's queue had drained. The target is 15 ms. A requested snapshot now leaves a quarter of the cores free; the comparison that should have measured that change timed out, so its gain is unknown. Compression is 69% of the node's CPU time then, and decoding the result again 12%.

## Move and VACUUM

Moving 10 GB at 2,000 txn/s took 29, 16 and 12 s. Writes paused for 0.69, 0.65 and 0.68 s, none failed, and the target used at most 492 MB.

A 3 GB VACUUM took 83 s and was published 0.3 s after its commit. The node used 968 MB, the neighbours' lag stayed at 0.61 s, and the restore was exact.

## Bulk segments

Encoding is not the limit. zstd takes 70% of its CPU time and the check of each block 16%, and both run on up to 16 cores. A run at 106 MB/s had received only 1.9 cores. Publication instead waited for the last 32 MiB object, which needs up to 0.8 s at 45 MB/s per connection.

| Level-0 objects | Lag of a 256 MB transaction in seconds (`bilberry bench bulk --size-scale 0.2 --duration 20s`, alternating) |
|-|-|
| 32 MiB | 0.99, 0.90, 1.23 |
| **4 MiB for the first 64, then 32 MiB** | 0.52, 0.27, 0.47 |

That costs at most 56 more PUTs a segment. Small objects throughout would put thousands of references in the manifest for a 60 GB VACUUM. The neighbours' lag was 0.46 to 0.59 s in all six runs.

## Refused commits during the snapshot

A later 60 GB run on an idle machine failed with 0.38% of commits refused for a CPU backlog, and a p99 of 0.3 to 5.5 s. So the attribution to an oversubscribed machine above was incomplete. There was no space to repeat it at full size.

**Shown at 5 and 8 GB, on 8 cores:**

- The refusals follow a restart. The 2.5 s of transactions that queued during it arrive on 2,048 connections at once, one scheduling probe is over 25 ms late, and the node refuses although it can drain the queue. It now refuses only after a second of such delays.
- The same queue makes the p99 of a restarted process. It was 1,008 and 817 ms over the two processes' lifetimes, and 19 and 15 ms in their second halves.
- The emulator left its objects to the kernel, which writes gigabytes at once to the disk that holds the logs. Beside such a flush of 1.7 GB, a 4 KiB `fdatasync` had a median of 112 and 44 ms. Beside the same bytes in steps of 1 MiB it had 1.6 and 1.0 ms, with a p99 of 9 ms. The emulator now writes large objects back in steps.

| | Load average | Failed commits |
|-|-|-|
| Before, 8 GB | 200 to 400 | 6.45% of 106,186 |
| After, 5 GB | about 150 | 0.00% of 61,821 |

These two runs differ in size and in background load, so they do not measure the changes. In the second, commits during the 5 s of the requested snapshot still had a p99 of 538 ms: compression, the load generator, the emulator and the replicas together filled the 8 cores, and a trace showed woken commits waiting for a processor.

**Suspected:** that at 60 GB the kernel's flushes lasted seconds and built the same queue as a restart. A store that really shares the log's disk can still do that; commits are then slow, but not refused.
