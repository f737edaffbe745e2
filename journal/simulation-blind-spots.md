# The simulation's blind spots

## Problem

18,000 new seeds passed on code with known wrong answers, and five of eight planted bugs went unnoticed in 120 to 420 seeds. More seeds could not help: replicas and repairs hid the bugs, no append overlapped an fsync, and the simulated operator restarted every machine.

## What each change gained

Each figure is the seeds that caught the bug, of those that ran.

| Change | Bug | Before | After |
|-|-|-|-|
| Count fsynced copies at each reply; fsyncs take time | The leader acknowledges before its fsync | 0 of 420 | 6 of 22 |
| Also bursts of writes | The same for frames appended during an fsync | 0 of 120 | 5 of 25 |
| Open databases as a power loss would leave them | No fsync in a checkpoint | 0 of 240 | 11 of 11 |
| A crash follows a failed fsync | Its data is trusted | 0 of 500 | 3 of 255 |
| Corrupt a segment as it is uploaded | It is not read back | 0 of 420 | 2 of 340 |
| One machine fails during a restart, and stays down | A node stops while it is a log replica | | 4 of 239 |
| Suspensions | Commits get the old time | | 3 of 198 |

## What did not work

- **A rolled-back index that recovery trusts**: 0 of 500. The fault first waited for a quiet index, which a busy stream never has. Removing that, aiming at the owner and keeping it down longer still gave 0 of 500. The cause is not known.
- **An epoch opened without log copies**: 0 of 500, also when the pause ends at a step of the peers' recovery.
- **A log released without reading its segments.** The oracle stops counting a record once an intact segment has held it.

Package or lifecycle tests catch all three.

A planted bug shifts the schedule, so it can uncover an unrelated failure. One failing seed of another kind is no catch.

## Faults found

| Fault | Fix |
|-|-|
| After all clocks stepped back, a timestamp selected later commits | The uncertain range starts at the time that the clock stepped to |
| A rollback of the index undid an abandonment, and two owners acknowledged the same txid | A separate object records the abandonment |
| `accept-loss` saw a quorum where recovery had none | Both count a joining replica |
| A creation that was refused on a damaged name took effect | Its outcome is unknown |
| A power loss left a hole in a trimmed log, or an end record without a log | Each removal is fsynced before the next |
| No standby ever started | Its handler was missing. Only the count of promotions showed that. |

The report that `database.sqlite` is missing without a disk fault came from a crash during the removal of an unfinished creation, and is harmless.

## Campaigns

| Code | Seeds | Failed |
|-|-|-|
| 09720c5 | 20,000 | 41 |
| 2095613 with the fixes to `accept-loss` and creation | 20,026 | 47 |

The first had 2.3 million acknowledged writes, 148,000 of them on sparse copies; 114,000 past queries; 2,246 promoted standbys; 66,900 layer merges; and 681 rebalancing moves. A seed took 4.9 s of CPU time.

The second lost no write. Its failures include timestamps after a suspension together with another fault, shared forks after damage to their source, pins of interrupted forks, nodes that do not recover from index rollbacks, and reports of the last-copy oracle. Some of the last are false: a layer that lacks a block can still give later txids.
