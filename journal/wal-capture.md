# Capturing the WAL of stock SQLite

## Problem

The service backed up only what it ran. An application had to become a network client, and stop while its file uploaded. The agent must give every commit of an unmodified application a txid, without changing what that application sees. [Capture](../docs/internals/capture.md) describes the result.

## Options

| Question | Rejected | Chosen |
|-|-|-|
| How to keep frames readable | A connection with a read transaction. It disables the checkpoint at the last close: in a prototype, a copy made after closing had 0 of 20 rows, and replacing the closed file corrupted it. | Two OFD locks on the wal-index, and none on the database file |
| How to prove that no WAL was missed | The wal-index's commit counter alone. A recovery resets it, so a session that truncates the WAL and is killed leaves a matching count (`TestMissedSessionInOneWALFileResyncs`). | Take the lock, and then require that the database file has not been written. The counter only decides after a last close. |
| How a copy or resync reaches the cluster | A second path around the spool, which needs the cluster before capture can go on | One stream of spool entries. The scan runs at most 32 MiB ahead of the upload. |
| How a scan agrees with later commits | A scanning thread, and a set of the pages that capture has touched | The capturing goroutine reads 1 MiB between commits, with the WAL's frames laid over the file |
| Page hashes after a crash | Full hashes in every entry, to replay | A mapped file that is never synced. If its sum differs from the spool's, the agent downloads the hashes and keeps its cursor. |
| Idle files | Polling 2,500 mapped headers every 62 ms took 4.9–5.1% of a core, and 1.7–2.2% once they were closed. A prototype that only loaded the headers had predicted far less. | An inotify watch on the WAL of a quiet file: 0.8%, and 2.0% in one of three windows of 12 s; 1.1% closed |
| Poll interval | Always 1 ms for 100 ms after a commit: 15 ms of CPU for each of 2 commits a second | 1 to 10 ms, growing with the quiet time: 7 ms |

## Measurements

Python 3 with SQLite 3.40.1 updated one indexed row of 100,000 in each commit. The cluster was `bilberry dev` with the `s3` profile, on a shared 32-core machine at load 50 to 230, so tails are noisy. Lag is the time from a commit until a status call, made every 50 ms, showed it as published.

| Writer | Alone | With the agent |
|-|-|-|
| 2,000/s, `synchronous=NORMAL`, no busy timeout, three runs of 10 s | p50 0.07–0.08 ms, p99 0.40–0.55 ms, WAL 4.1 MB | p50 0.08 ms, p99 0.51–0.96 ms, WAL 4.2–4.6 MB, no `SQLITE_BUSY`; lag p99 0.49–0.56 s, at most 0.64 s; 115–133 µs of CPU a commit |
| No pauses, `NORMAL` | 7,600/s | 7,400/s, WAL 4.2 MB |
| No pauses, `OFF` | 8,500/s | 3,900 and 4,200/s, WAL 67 and 14 MB. With the write lock at 4 MiB: 11,700/s, WAL 8.5 MB. |
| 500 connections of one commit each | | 497 captured, and 3 resyncs |

Without a sync in its checkpoint, the application is back at its next commit before the spool is synced, so it checkpoints after every commit until the agent takes the write lock. A lower default would cure that, but would give `SQLITE_BUSY` to applications without a busy timeout.

A file of 1.06 GB was copied in 4.3 s under writes, with 75 MB of memory. It then grew across the lock-byte page, and its cutover paused writes for 0.27 s. The tenant's export differed from the file in the fence byte alone.

## What failed

The first exchange of locks counted the writes to the database file after it had released the reader slot, and marked the count as doubtful if the header had changed by then. A writer without pauses restarts the WAL in exactly that interval, and the doubt then met a header without frames, which started a needless resync. The count now precedes the release. Only a measurement showed it: the first test of such a writer restarted the WAL too rarely.

## Not built

- Passing the locks to a new process. A restart of the agent under heavy writes leaves an uncaptured period.
- A resync that survives another discontinuity. If a large file's only connection closes after each commit, its scan [may start again many times](visible-writers.md).
