# Restoring in place by the pages that differ

An in-place restore downloaded its target, and also the current state to prove that it could be undone. Its time grew with
the database, and a tenant that had filled its disk had no space for that proof.

## Design

**Changed pages.** The local log lists them if it has the transactions, and otherwise the backup. If neither can, every page
is compared. A wrong list cannot give a wrong state, because the transaction commits only with the target's checksum.

**The target is read without the write lock.** My first plan listed the last commits' pages under the lock and fetched them
there. That is unnecessary: once the pages that differ from a view are staged, the view has the target's image of all others.

**The undo point.** The generation starts before the transaction, so its view keeps the replaced state until the upload.
Until then only the owner has a state whose backup was already damaged, so an undo prefers the view. The write lock is taken
after the lock of level-1 compaction, or writers would wait for a running compaction. A checkpoint and a publication run
beside the reads, which leaves little more than the manifest write under the lock. A store outage holds it for 20 s at most.

**A full disk** needed no new mechanism. The checkpoint that truncates must save undo images for the view. Their space is
refused, so it is retried until the upload has removed the view, while commits go on in memory.

**Shared forks.** A generation would hydrate the fork and store a copy at its first reset. The fork reads all of its own
changed pages from the store instead, without the node's cache, and starts a generation only if that fails. Without that
proof, a test loses the undo point to a deleted segment. Its writers wait meanwhile.

## Measurements

`bilberry bench point-in-time --operations rewind`: 200 `oltp` commits, profile `s3`, empty caches, on a shared machine at
a load of 20 to 110. Seconds, as median / maximum of each run.

| | 10 MB, 6 samples a run | 1 GB, 3 to 5 samples |
|-|-|-|
| `8b00272` | 1.31 / 1.40, 1.37 / 2.38, 1.52 / 1.70 | 5.36 / 8.44 |
| Generation first, on history without layers | 0.43 / 0.70 | 4.61 / 5.64 |
| With layers | 0.41 / 0.54, 0.43 / 0.51, 0.38 / 0.58 | 0.81 / 0.93 |

At 1 GB, opening the point takes 0.19 to 0.27 s, reading the pages 0.36 to 0.41 s, the generation 0.14 to 0.20 s and the
commit 0.01 s.

With 12 clients making 480 to 770 commits a second on 200 MB, four restores took 0.69 to 0.82 s and their immediate undos
0.36 to 0.62 s. The slowest write during a restore took 0.34 to 0.48 s, against 0.09 to 0.30 s in the 10 s before it.
