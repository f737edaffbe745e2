# A page store that starts without its pages

A fork or a failover downloaded the whole database before its first statement: 8.6 s at 4 GB. The page store now starts
from a remote base. All figures are from a shared 32-core machine at a load of 20 to 150.

## Keeping hydration and checkpoints apart

The risk is a slow download that lands on top of a newer checkpointed page.

| Option | Verdict |
|-|-|
| Hydrate under the checkpoint lock | Not built. A store outage would stop checkpoints, and then writers. |
| A second file for fetched pages | Not built. It needs a merge at the end, which writes everything twice. |
| Make a page present before a transaction changes or truncates it | Chosen |

A patch and the database checksum need the previous image anyway, so the rule costs no read. Checkpoints and undo images
then touch only present pages, and fetches only absent ones. SQLite overwrites free pages without reading them, so a commit
fetches those in parallel. The price is that a large truncation downloads what it removes.

The plan put the sum of the absent pages' hashes in the header. No checkpoint changes that sum, so it is in a file of its
own with the bitmap, and one rename updates both. The header and the journal kept their format. A lost or outdated state
file fails the check at open.

## What the tests found

- I assumed that disjoint pages need no coordination. They share the digest of their group of 64, which a checkpoint
  updated by read, modify and write. The concurrent model test lost a fetched page's bit in its first run.
- A checkpoint answers a failed fsync by writing its pages again. Fetched pages have no copy in memory, so a failed fsync
  or writeback of a sparse file counts as damage.

SQLite ignores some read errors, and `integrity_check` reports them as rows. The engine therefore fails any statement
during which a fetch failed.

## Speed

`BenchmarkHydrate` takes 1 GiB from memory. The variants ran alternately with `dd conv=fsync`, in MB/s:

| | Load about 100 | Load about 20 |
|-|-|-|
| 16 workers that each wait for the whole file's writeback, as a checkpoint does | 318, 336, 405 | 235, 409, 512 |
| Each waits for its own 1 MiB (chosen) | 638, 488, 334 | 584, 1,044, 808 |
| `dd` | 270, 285, 467 | 1,400, 353, 338 |

Other users of the disk make the roofline uncertain. Installing and opening 60 GB takes 15 to 31 ms. An
open sparse store of that size holds 6 MB of bitmap and digests (calculated).

## Capture

Capture already had both hashes of each changed page, so the deltas are one subtraction. A patch becomes a full image with
probability (size + 64) / (64 × page size). The draw is the page's hash plus a multiple of the txid: a random generator
would make equal histories differ, and the hash alone would never choose a page that alternates between two images.

`BenchmarkSmallCommitInMemory` in µs, alternately, with 2 allocations each:

| Before | With deltas, images and the sparse checks |
|-|-|
| 18.8, 22.9, 21.8, 19.4, 18.1 | 18.2, 18.7, 17.5, 26.7, 18.7 |
