# Marks, discarded commits and fleet jobs

In a trial, keeping a point for a year took a writable fork, and going back to it voided every token. A scripted rollback of 300 tenants discarded 1,633 later commits without saying so.

## Where a mark lives

| Option | Result |
|-|-|
| A hidden fork | An owner, a database file and a snapshot for each mark |
| A list of its own in the manifest | Expiry, collection, scrubs, repair, the mirror and recovery would each need a second rule |
| **A shared pin without a fork** | Those already keep `held` generations. Only the code that calls a pin's fork skips marks. |

The pin has the point's position, so resolving a mark reads no object. The planner switches to the held generations for a marked txid, which gives forks, resets, past SQL and downloads the same path.

A switch cannot link to held objects, because the mark may be deleted the next moment. A restore beyond retention is therefore always a transaction.

Marks end with a deleted tenant's backup. If they outlasted it, an owner token could defeat a deletion for ever, and a tombstone would have to serve reads.

## Counting discarded commits

`head - target` is wrong by 10^12 across a gap. After an earlier restore it counts that restore and its discarded commits again, so an immediate undo would claim to discard something. The count is instead the difference of two lineages, which needs a link for each restore. Only a switch had one.

The link is written in the background, which keeps a manifest write out of the reply. If the owner died first, the restore counted as a commit, so the write of the undo generation now carries a pending link ([t173](bugs/t173-discarded-count-after-a-crash.md)). Gaps expire with the history while marks do not; every gap adds a multiple of 10^12, so the remainder removes them without a record.

## Restoring once

| Option | Fault |
|-|-|
| The journal alone | It cannot tell a lost request from a lost reply, and the undo txid is in the reply |
| `Prefer: attempt=` | The result is in the memory of the node that died |
| An expected head txid | It never matches on a busy tenant |
| **A key in the restore's link, stored under the write lock** | One more manifest write, only with a key |

Any later owner compares the checksum at the link's txid with the target's. The journal then has only to fix the tenant ids, the point and the key. A dry run with the key tells an undo whether a restore without a reply happened.

## Measurements

`bilberry dev` with 4 nodes and the emulator's `s3` profile, tenants of 100 KB, 32 at a time. One run each, on a machine at a load of 50 to 80 with 24 cores, so these are upper bounds.

| Tenants | `fleet mark` | Dry run | `fleet restore` | `fleet undo` |
|-|-|-|-|-|
| 300 | 5.9 s | 1.1 s | 12.4 s | 12.1 s |
| 2,000 | 30 s | 2.6 s | 59 s | 57 s |

A tenant takes about a second, mostly in serial store writes, so the time falls with `--concurrency`. At 128, the node that served the command was killed after 300 of 2,000 tenants, and the command after 1,016. The resumed run found 1,144 done and restored the other 856 in 12.5 s. Every tenant had exactly one new txid.
