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

| Where the link is | Result |
|-|-|
| A manifest write after the reply | A crash, or a mirror that had the pack but not that manifest, made the restore a commit ([t173](bugs/t173-discarded-count-after-a-crash.md)) |
| A pending record before the commit | Three more rounds of store writes for a reset that has none |
| The commit's summary, and a search for each count | Reads that grow with the history, and no count for a mark beyond retention |
| **The summary, folded into the manifest by compaction** | No request. A count reads the uncompacted commits from the node log, beside the restore. |

The manifest's lineage states which txids it has read, so a path that leaves them gives an unknown count, and no absence is taken for a commit ([t174](bugs/t174-restore-without-a-record.md)). A gap is a link too. The earlier remainder modulo 10^12 counted the lost txids before an expired gap.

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

## Rules in detail

- Without `--expires-in` a mark never expires. It never moves: repeating it at the same txid can only postpone its expiry, and another txid gives `conflict`.
- A tenant has at most 100. They need every node upgraded. An owner token cannot delete an administrator's.
- Beyond retention, a mark keeps the snapshot before it and the segments up to it, which are scrubbed and mirrored. The live database cannot repair those; `restorable` is false after damage. An in-place restore to such a mark is one transaction, however large.
- A deleted tenant, dormant or not, keeps its marks until its backup expires. Then they end, whatever their expiry. To keep one, fork it.
- `cluster recover` keeps the marks whose txids the mirror has.
- A fork starts without marks, and can mark its first txid or a later one. `tenant reset --mark` names a mark of its source.

The journal fixes the point and the tenants' ids. After an interruption or a failure, repeat the command with it: no tenant is restored twice, and a deleted one or the next holder of its name is left alone. `fleet undo` returns each restored tenant to its state just before, which must still be within retention. With the journal of a `fleet mark`, it deletes the marks that the run made.
