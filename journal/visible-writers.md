# Proving that every writer is visible

## Problem

The agent took "I saw no commit" for "there was none". SQLite can commit without the wal-index that the agent has mapped: with one in its heap, in a new `-shm`, or beside another name of the file. [Capture](../docs/internals/capture.md#visibility) has the states that replace that inference.

They rest on these facts of `wal.c`, `pager.c` and `os_unix.c`:

- `pagerOpenWal` takes the exclusive lock on the database file before it opens a WAL with a heap index. A live index therefore excludes one.
- `unixLockSharedMemory` truncates an index that no process uses, which inotify reports, and `walIndexRecover` then zeroes its commit counter.
- `sqlite3WalClose` checkpoints under the exclusive lock, and ignores the locks of the index.

## Options

| Question | Rejected | Chosen |
|-|-|-|
| An index that no process uses | Drop it at once. Its locks protect the next connection's commits from a late agent, which matters for programs that exit without a close. | Keep it while nothing has opened the WAL, or the WAL ends where it says. |
| A WAL in another directory | Refuse a file with two links. That misses mounts, and refuses files that a backup has linked. | Refuse a lock on the file that has no live index for 2 s. |
| A reader that may not write the `-shm` | Trust every lock beside a visible WAL. A hidden writer can leave a stale one there. | A read lease on the database file, at most once for each open of it |
| A connection without locks | Look for the `.lock` directory, which `unix-none` lacks, or in `/proc`, which hides other users. | A read lease on the WAL, released at once |
| A connection for each commit | Hold the locks of a connection, always or during a resync. Every commit would keep its txid, but after the last close a copy of the file would lack commits, and a [replacement would be corrupted](bugs/a501-retained-wal.md) by the old WAL. A lease that delays each open would stop the application beside a paused agent. | Misses stay listed periods, and restart a scan. |

A scan cannot survive a miss instead: the deleted WAL was the only record of which pages changed.
