# One file system interface, and a disk in memory

## Problem

Only the page store could be tested under power loss, through a private interface. Logs, replica metadata, restores and tenant directories called package `os`, so a simulation could not drop their unsynced writes, fill their disk or see their deletes.

## Options

| Option | Why not |
|-|-|
| A general library such as afero | Its interface has no `fallocate`, `fdatasync`, `sync_file_range` or `flock`, and its memory version has no notion of durability. |
| Real files, with power loss simulated by recording calls | Each node preallocates many MiB and waits for real fsyncs, and thousands of seeds must run. |
| `vfs.FS`, passed in options | Chosen. The OS version makes the same system calls as before. A lint rule keeps package `os` out of service code. |

SQLite used to write a new tenant's empty file itself. It now writes into a byte slice.

## The memory disk

- Blocks are immutable and shared by the page cache, the disk and images. All zero blocks are one block, so a preallocated log costs a pointer for each 4 KiB.
- Power loss decides each sector, file size and directory change separately. The only order kept is among changes of the same name. That is POSIX, and harsher than ext4, where the fsync of a new file also persists its name.
- A failed fsync marks the data clean without writing it, as Linux does.
- One hook before each call gives latency, errors, crashes at an exact call, and the last-copy check. Latency is unused so far: the log holds a `sync.Mutex` across its fsync, and a goroutine that waits for one stops simulated time.
- A test makes the same 6,000 random calls on the memory disk and on the operating system, and compares the results.

## What it found

`CreateDirectory` returned at once for a directory that existed. If its creator had died before the parent's fsync, a later power loss could drop the directory with the acknowledged log in it. It now fsyncs the parent in that case too.
