# Reading the replacement before destroying a copy

## Problem

A repair adopted a bulk segment by its size, and then released the log that was its only intact copy. The same pattern was in six more places, found by listing every delete and asking what proved another copy:

| Destroyed | Its only evidence was |
|-|-|
| Log, after a restart, a repair or a slow snapshot | The manifest listed a segment, read back at any earlier time |
| Merge inputs, an hour after the merge | The read-back an hour earlier |
| Expired generations | A snapshot read before the grace period |
| A fork's pin | The fork's manifest listed a snapshot |
| The view of a resumed snapshot | The sizes of the recorded chunks |
| Chunks behind a damaged chunk list, packs after a damaged pack | That they were unusable at that moment |

The last row matters since an object can be unreadable and come back. The status had the matching faults: marked objects were never read again, a pending snapshot ended a lost range, and a checksum mismatch with valid objects was repaired without being listed.

## Decision

Each destroying job reads the replacement first. Keeping the old copy is useless unless something can read it, so the repair got sources too: garbage segments, expired generations, a fork's source, former streams and a former owner's log. One function joins runs of records from any of them.

Rejected without building:

- Moving garbage back into the chain. A timed-out DELETE of it may still land. The repair copies to new keys instead.
- Keeping the owner's log for a skipped range. The log is released as a prefix, so one lost pack would stop all release for the retention period. The records after the damage are written as a detached segment.
- Keeping every pin until the source's point expires. At 20 forks a second that is unbounded. So a fork whose snapshot is damaged after its pin was released is repaired only while its source still has the point.

## Cost

Requests of the backup service alone, counted on the in-memory store under simulated time, one run each, before and after. Uploads of data objects were the same in every workload.

| Workload | Measure | Before | After |
|-|-|-|-|
| 100 commits every 7 min for 1 day | Segment GETs, bytes | 469, 7.58 MB | 485, 10.27 MB |
| | Manifest PUTs, bytes | 520, 3.10 MB | 520, 3.54 MB |
| 10 commits an hour for 45 days | Segment GETs, bytes | 2,983, 15.99 MB | 3,219, 16.82 MB |
| | Manifest PUTs, bytes | 2,974, 20.87 MB | 2,974, 21.18 MB |
| Idle for 28 days | Manifest PUTs, bytes | 58, 65.0 kB | 58, 67.5 kB |
| One 10 MB bulk transaction | Segment GETs, bytes | 0 | 3, 10.3 MB |
| Fork of a 10 MB database | Snapshot GETs, bytes | 0 | 3, 10.2 MB |

So each merge output, bulk segment and fork snapshot is read once more. The random phase of verification moves the 45-day figures a little between runs. Latency and CPU were not measured. The reads are in background jobs, under their budget, except that of a bulk segment during an explicit compaction or a move.

## What failed

- Garbage first held whole segment references. The 90-day test's largest manifest grew to 16,927 bytes, over its limit of 16,384. It now holds four numbers for each segment, which suffice because blocks carry their own checksums.
- A test of an unrepairable tenant stopped failing: the segment that it deleted was repaired from the inputs of its merge. It now waits for their collection.
- The first proof accepted any exact restore. The simulation's last-copy check showed a fork that restored only through an unpinned source, which expired 7 s after the former owner had deleted its files.
- Two of 4,000 simulation seeds had a `verify` that answered `ok` just before a published txid failed. The owner reads its tail from memory, but a restore finds it through the packs that the stored index does not cover yet, and one of those was damaged. A scrub now ends by flushing the index. This was added after the measurements above, and costs at most one index write for each scrub.
- Counting a pending snapshot as the end of a loss cannot simply be dropped: its base would be listed as lost for good. The manifest now lists it, and the status shows it in neither list.

## Structure

`backup.Tenant` had 129 methods, which shared its locks and atomics. Each responsibility is now a type in a subpackage with its dependencies as fields, and `Tenant` connects them and admits requests. The tests still drive the whole tenant, since the faults above were all between parts. Each new regression test in that package was checked by removing its fix with a build overlay: all 22 removals failed.

## Rules in detail

| Action | Evidence |
|-|-|
| Delete a pack | The segments that cover it have been read back and committed. |
| Delete the inputs of a merge, an old archive or an orphaned segment | The segments or archives that hold the same txids have just been read. |
| Delete expired generations | The oldest remaining snapshot, and what is held for forks, has been read before their references are removed. What replaces them is read again before their objects are deleted. |
| Release a fork's pin | The fork's base snapshot has just been read, or the fork has expired or is lost. So has each held snapshot that loses its other path. |
| Delete retired files | Each state that they hold has expired, or has just been restored from the store. For a shared fork, each page that they hold has just been read. An expired state that leads to a pinned txid needs a restore of that txid. A path through an unpinned ancestor is no evidence. |
| Drop a former owner's log | Each record has expired and leads to no pinned txid in that log, or has just been read from a committed segment. |
| Release the start of the owner's log | Verified segments, their snapshots and a checkpoint cover it, and no repair is under way. The segments are read again if the release had to wait. Records of a range that is listed as lost are written to a segment first. |
| Drop the end of a log after a crash | The store confirms no later record as part of the chain. |
| Remove a snapshot view | The database file or the store has its state; chunks from an earlier attempt are read again. Otherwise a copy of it is retired first. |
| Overwrite the database in an in-place restore, or switch from it | The standby has checkpointed that state, or it has just been read from the store. A shared fork reads only the pages that it has changed or that the restore replaces. |
| Discard a creation's objects | The `creating` file exists, the name does not refer to the tenant, and a tombstone keeps the creation from finishing. |
| Mark a tenant deleted without a request | A fork's `expires_at` has passed. Or its manifest has a pending name and no later transaction, so it has no acknowledged data of its own, and its name or its source's point is gone. Or an earlier release created it empty or as a fork, it has no data of its own, and its name refers to another tenant. |
