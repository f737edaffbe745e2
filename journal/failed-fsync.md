# Data after a failed fsync

## Problem

When an fsync fails, Linux keeps the pages readable and marks them clean. A log that was opened again read those frames, fsynced without effect, and reported 200,024 bytes as durable where 100,012 were.

## Options

| Option | Result |
|-|-|
| Remember the failure in memory | A replica did. A restart of the process forgets it, and the page cache does not. |
| Record it on the disk | That needs an fsync on the disk that has just failed one. |
| Read the tail with `O_DIRECT` | It gives the true end, but not every file system has it, and it discards frames that could be kept. Not built. |
| Write the tail again, then fsync | Chosen. Only the frames beyond the `end` record are written: none after a clean stop, and about 20 ms of them after a kill. |

## Other files

| File | Finding |
|-|-|
| Database, hashes, journal, undo images | Already written again by a retry or by recovery. A test now fails each call in turn, restarts, and cuts the power. |
| Files that are replaced by rename | A failed fsync removes the temporary file. |
| `identity` | It was trusted if it read correctly. It is now written at every start. |
| The store binding | It counted as saved although the directory's fsync had failed, so the retry wrote nothing. |

A failed fsync of a directory is retried. ext4 and XFS stop the file system in that case.

The simulated disk now stores some sectors of a failed fsync and evicts the rest later. The simulation no longer counts that fault as a damaged disk.
