# Snapshot codec, block size and chunk size

## Problem

A 10 MB fork has 0.5 s in all, so its snapshot must arrive in about one round trip, yet each chunk is a paid PUT. A 60 GB snapshot must reach 520 MB/s in under 512 MB of memory, at 45 MB/s per connection.

All figures are from a 32-core EPYC guest shared with other builds (load average 23 to 35), emulator profile `s3` on tmpfs, and `historytest` pages (Zipf-distributed words). Timings are noisy; ratios are not.

## Codec and block size

One core, 16 MiB, three passes. Cells are ratio, then compression / decompression in MB/s.

| Codec | 16 KiB | 128 KiB | 1 MiB |
|-|-|-|-|
| zstd fastest | 2.45, 110 / 510 | **2.69, 110 / 640** | 2.79, 153 / 695 |
| zstd default | 2.45, 77 / 513 | 2.62, 95 / 905 | 2.66, 109 / 925 |
| s2 | 1.43, 410 / 1,026 | 1.65, 309 / 844 | 1.71, 292 / 847 |

s2 stores 63% more, for 30 days. zstd default compresses this data worse than fastest does. 1 MiB blocks would save 4%, but a block is the unit of throttling and of a future lazy page read, and each upload worker holds two. We use zstd fastest with 128 KiB.

## Chunk size and concurrency

1 GiB, three alternating runs. Upload includes decoding each block again and hashing the decoded pages.

| Chunk | Workers | Upload, MB/s | Allocated, MiB | Restore without a file, MB/s |
|-|-|-|-|-|
| 2 MiB | 24 | 361, 351, 396 | 107 to 118 | 1,528, 1,677, 1,678 |
| 4 MiB | 24 | 509, 480, 249 | 103 to 120 | 2,302, 2,229, 2,692 |
| 8 MiB | 24 | 710, 615, 705 | 155 to 160 | 3,277, 2,589, 3,041 |
| **8 MiB** | **40** | 732, 886, 964 | 232 to 256 | 2,793, 2,985, 2,882 |

The first guess, 24 workers, gave 520 to 598 MB/s in an earlier run, which left no margin. 40 workers hold 320 MiB of chunks if the data is incompressible. 16 MiB chunks were not run, because they would double that.

A 10 MiB database restored without a file in a median of 118 ms with 1 MiB chunks, 72 ms with 2 MiB and 76 ms with 4 MiB (21 runs each, not alternated). We expected smaller chunks to be faster; the slowest of more requests probably cancels the shorter transfer. Small databases use 4 MiB, so 10 MB costs three PUTs.

`make bench-restore` runs the chosen settings. [Large tenants](large-tenants.md) has the 60 GB run.
