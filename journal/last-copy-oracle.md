# The last-copy oracle

## Problem

The simulation damages objects and disks on purpose, so a point that does not restore at the end proves nothing: the fault may have destroyed it. Several known losses looked exactly like that. A drain deleted the only intact database, a move dropped the only intact log, and the final audit excused both because an object had been damaged. The question has to be asked at the moment of each delete: could this point be rebuilt just before, and not after?

## Options

| Rule | Result |
|-|-|
| Any action after which fewer retained points can be rebuilt from all bytes anywhere | No service can meet it. A checkpoint overwrites an old state, and garbage is deleted an hour after its replacement was verified. Damage in between is invisible to the node. It also hides real losses: an unreferenced pack "still holds" the point that a drain has just given up. |
| Blame only if the destroyed copy was never redundant | It misses the main kind, in which a snapshot is damaged long after it was verified. |
| Blame unless the node read the other copy after the damage | Exact for bad luck, but it accepts a check of last week, which is the cached state that the design forbids as evidence. |
| Ask the service's own restore code, on a copy of the store | It shares the bugs, knows nothing of logs and local files, and waits and retries on damage. |
| Count a copy only until an intact replacement is committed, and undo recent damage before judging | Chosen. The package comment of `lastcopy` states it. |

The oracle reduces every intact copy to an edge between two points and compares reachability. It applies no patch. Checksums of blocks, frames and pages decide what is intact, and published database checksums exclude void records.

## Wrong guesses

- A fork's source first counted as a copy for ever. That blamed the source's expiry, which is correct behaviour, for a loss whose cause came 7 s earlier: the fork's former owner had accepted a restore through the unpinned source as its proof. The source now counts only while it is pinned.
- The shortcut that scans only the changed directory did not see the node's database. It took every compacted log record for released, and missed a log that was removed before its checkpoint. A unit test showed it.
- Equal checksums seemed a neat way to link a fork to its source. All empty databases have one checksum, so any tenant's first snapshot would have masked the loss of another's. Only declared parents link.

## Measurements

The plans were narrowed to damage of data objects and crashes, with a window of 2 s, unless a row says otherwise.

| Code | Seeds | Reports |
|-|-|-|
| Before the fixes | 200 | 5 databases, 2 logs, 1 undo point |
| Before the fixes, with bulk writes and only segments damaged | 100 | 3 databases, 8 logs, 1 undo point |
| Before the fixes, unchanged plans, window of 10 s | 200 | 11 early expiries by a wrong clock or setting, 2 databases, 1 log |
| Before the fixes, one manifest copy lost and falsely successful uploads, scripted | 10 | 10 registers; 0 after the fix |
| With the lifecycle state machine | 399 | 2, both real: the proof through an unpinned source, and old files replaced because their txid was not listed as lost |
| With the accepted loss too | 500 | 1, real: log records below the gap were dropped before any segment held them |
| The same, unchanged plans and plans narrowed to accepted losses | 849 | None |

An accepted loss at first ended the obligation to keep every earlier point. The last row ran without that exemption, so it is gone: consent covers what is unreachable, and the service sets aside what returns. No report at 2 s was a false alarm on the fixed code, and the default window is 5 s to leave room for retry delays.

Random plans narrowed to record damage gave no register report in 300 seeds. The damage must outlast the window with no write to that record, and a store fault stops the window.

In a profile of 12 seeds the oracle took 2.4 of 23.3 s of CPU time, or 0.2 s a seed.

## What it does not see

- Two nodes that delete the last two copies at the same instant each see the other's.
- Damage that is younger than the window, or that happens during a stall, excuses an action that had no evidence at all.
- A copy that only a node's memory holds, and a database with one damaged page.
