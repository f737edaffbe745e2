# Digests of the page hashes

## Problem

A page was checked only against the hash file. If both files lost a write, or were replaced by older or foreign ones, they agreed: SQL returned the wrong page, and the next patch was made against it, which broke the backup. Overwriting both files of an open tenant reproduced it. Spill and undo files had the same gap.

## Options

| Option | Outcome |
|-|-|
| All hashes in memory | Not built: 250 MB for 60 GB |
| A hash tree on disk | Not built: a new format and more writes in each checkpoint |
| One digest for each 64 hashes in memory, derived at open and checked against the database checksum | Chosen: 16 bytes a group, so 2 KB for 30 MB and 4 MB for 60 GB, and nothing for a closed tenant |

A checkpoint rewrites some hashes of a group while readers need the others, and after a failed fsync the file may hold either hash. So a digest has a mask of the pages that it covers. A writer first verifies the group and subtracts the pages that it will rewrite, and adds their new hashes, from memory, only after success. Readers take no lock across I/O: after a mismatch they retry if the table has changed.

## Cost

Three alternating runs on a shared 32-core machine with a load average above 40, so only the read and open differences are above the noise.

| Benchmark | Before | After |
|-|-|-|
| `ReadPageFromFile`, µs | 2.53, 2.53, 2.63 | 2.82, 3.27, 2.98 |
| `SmallCommitInMemory`, µs | 17.5, 16.4, 12.2 | 12.1, 14.5, 13.8 |
| `BulkRewriteAndCheckpoint`, MB/s | 308, 295, 247 | 340, 130, 360 |
| `Verify`, ms | 6.0, 8.8, 6.2 | 6.9, 8.4, 5.7 |
| `Open` of 1 GiB, cached, ms | 0.04 | 3.0, 2.7, 1.9 |

Open now reads 0.4% of the database's size. Loading the digests at the first read would have hidden that, but damage would then fail a statement instead of being repaired before the tenant serves.
