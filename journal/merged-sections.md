# Merged sections against history alone

## Problem

History keeps every transaction, so replay grows with the number of commits. A merged section holds one composed patch per page and lets a restore skip a segment, but costs CPU at compaction and bytes for 30 days, and a wrong one would corrupt a restore.

## Measurements

Synthetic transactions that each edit two hot pages and a third one; emulator profile `s3`; a shared 32-core guest at load average 23 to 35. These are single runs unless two figures are given.

| Workload | Measure | History alone | With merged sections |
|-|-|-|-|
| 1 GiB, 500,000 transactions, Zipf third page (`BenchmarkReplay`) | Stored bytes per transaction | 176 | 232 |
| | Writing the five segments | 5.1 s | 7.8 s |
| | Restore without a file; the snapshot alone takes 0.42 s | 0.92 s | 0.47 s |
| 1.1 GiB, 800,000 transactions, uniform third page | Stored bytes per transaction | 183 | 270 |
| | `bilberry restore` | 1.18 s, 2.69 s | 1.05 s |

History alone is faster than we guessed: about a million transactions a second, already within the target of three times the snapshot plus 1 s at these lengths. So a merged section must earn its bytes. It is kept only if it has at most half the stored size and half the replay cost of the history. Replay cost is uncompressed bytes plus 256 per patch; that weight is an estimate, not a fitted value.

## Checking a merge

Compaction has no page images. Composing twice and comparing would test `patch.Compose` against itself. Instead each page's history is applied, patch by patch, to a random image without zero bytes, and the merged patch must give the same result from that image. A one-byte copy from a wrong offset escapes with probability 1/255, and a longer one with exponentially less. Restore catches the remainder with the database checksum and then replays history.

Each section has its own directory, with history first. With one directory at the end, a truncation inside the derived section would have made the history unreadable too.

## Limits

Patches are partitioned by 4 MiB page range and spill to an unlinked file beyond 64 MiB. The section is omitted if the input exceeds 1 GiB, the output exceeds 32 MiB, or the spill cannot be written: compaction frees disk space, so a full disk must not block it.

## Bulk encoding

`BenchmarkUploadBulk` (512 MiB, no network) allocated 5.1 GB per run, and 2.0 GB once block buffers were pooled. It ran at 334 to 373 MB/s before (load average about 23) and 254 to 287 MB/s after (about 51), so the effect on speed is not established.
