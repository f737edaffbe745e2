# Reverting a commit and restoring one table

In a trial, undoing one `UPDATE` without `WHERE` took two exports and a script, and left 179 rows wrong, where a later good write equalled the bad value. Times below are from a machine at load 40 to 200, with the emulator's S3 profile.

## What is a conflict

| Option | Result |
|-|-|
| The changed columns still have the bad values | Overwrites `SET plan = 'free', updated_at = …`. It is the trial's script, and is now `merge_columns` with `values_only`. |
| The whole row equals its image after the mistake | Misses a row that was changed and changed back, or deleted and inserted again. A revert then differs from a replay without the mistake. Now `values_only`. |
| **No later commit has changed the row** | Equals the replay, and names the later txid. Its time grows with the later commits. |

The values are compared in every mode, under the write lock.

R-trees first had only the comparison of values, as a rare case. The property test overwrote a later write in one of 150 seeds.

## Writes that change nothing

No page shows a write of the values that a row has, which is the trial's case.

| Option | Result |
|-|-|
| A conflict whenever a commit counts more rows than it changed | A count names no row, so one unchanged save by an ORM, or one `updated_at` trigger, blocks the whole table |
| Every written key in the summary | About 9 bytes for the three updates of `oltp`, and no two summaries would be equal, which their dictionary needs |
| **Only the keys that may not have changed** | None for `oltp`. They are the updates that the hook cannot prove to change a value, and the keys that a transaction writes twice. |

Listing a row that did change is harmless, so the hook need only prove a change. It compares the local part of the old cell with SQLite's registers in place; the public functions would copy both rows against the memory limit. Only a `WITHOUT ROWID` key that continues in overflow pages uses them.

`BenchmarkRowCounts` now gives 4.8 to 6.0% of the engine's 90 µs for the counts and the keys together, at a load of 130. The counts alone took 1.9 to 3.3%, which was 0.5% of a cluster's CPU; that share was not measured again.

Consecutive keys are one range. Beyond 16,384 ranges in a transaction or 4,096 in a summary, the counts decide: if the commit has as many changed rows of each kind as operations, it hid none. Otherwise, and for a commit without a summary, each reverted row that still exists is `unverified`. `merge_columns` judges by changed values alone, and so reverts both kinds.

A transaction that changes no page takes no txid. Giving it one would make its keys durable, but breaks that promise and costs each unchanged save a replicated commit. Its keys instead wait in the owner's memory for the next commit, and a revert reads them there. A stop or a move [passes them on](bugs/v91-w221-unchanged-write-is-only-in-memory.md), and a crash forgets them.

## Parents

A key does not identify a parent, since SQLite reuses the highest rowid. For each key that a row gives up or takes, the scan keeps a hash of the first holder and of the last. A parent is the same if it never left, or returned as it was, as after a revert of its deletion. A deletion and an insertion of one rowid in one commit look like an update, so the summary marks them. Looking up each parent in the past state was not built: it reads the store once for each parent, also if no commit touches that table.

## Rebuilt tables

A migration's copy renumbers hidden rowids, so the rows of a table with a text key were all `changed`. Across a commit whose counts show a copy, the staged rows now take their new rowids by primary key.

## Comparing the later commits

The records are replayed over the state after the mistake, as at most 32 MiB of patches and a cache of images; beyond that the replay continues from a stored state. Keeping the images instead needed a stored state every 2,500 random updates of a 1 GB table, and had not caught up with 630 commits a second after 100 s. With patches the same revert takes 18 to 39 s.

| Step | 20,000 commits to the table | 50,000 to another |
|-|-|-|
| A full diff of each | 13 to 14 s, slower than a busy tenant commits | 11 s |
| Cell by cell, if a commit changes only leaves | 1.7 to 2.8 s | |
| No page read if its summary names no reverted table | | 0.2 to 0.5 s |

The summary of a `VACUUM` has neither rows nor a schema change. Skipping it missed the renumbered rows, so a commit without a counted row is always compared. Only the first round reads pages from the store; each later one starts from a local view. The local log released a commit during a long round, so the store now continues where the log fails.

Not built: a set of the pages that hold the reverted keys. An `UPDATE` without `WHERE` puts every leaf in it, and a rebalancing can move an absent key to a page that it does not write.

## Writing the rows

The rows are staged in the temporary database of an ordinary session, so limits, summaries and fencing apply as to any commit, and every step is one statement for all rows.

SQLite has no deferred `UNIQUE`. An attempt updates in place with `OR IGNORE`, which also overrides a table's `ON CONFLICT REPLACE`. Rows that collide become a deletion and an insertion in the next attempt, and those that fail again are conflicts. Foreign keys are off, since they would cascade, and are checked for the written keys only. A skipped row can be in the way of another, so attempts repeat until none fails. A shift of a unique rank needs one for each row, so their number is limited.

A hidden rowid is reused as soon as a table is emptied. With a declared primary key the row takes a new one, and that key stops a repetition. Without one the rowid is the only identity, so it is a conflict.

## Search indexes

See [Following a search index](search-index-proofs.md). Reverting the shadow tables would make any later write a conflict, since segments are shared.

## One table

The table is built with its indexes in the temporary database. Under the write lock SQLite copies its records and index entries in order. For 1.1 GB in 2 million rows with two indexes that is 11 of 50 s. Writing in many small transactions under a hidden name would shorten the pause, but a crash would leave a part, and the result would not have one `undo_txid`.

Of the 21 s of CPU under the write lock for 2 GB in 4 million rows, the search for orphans took 5. The copy's distinct references are now listed before the lock, and only they are looked up under it. The copy itself takes 14 s, so at a load of 110 a writer still waited for its whole timeout of 30 s, before and after. A shorter pause needs the staged pages linked into the database without SQLite, which was not built.

A dry run first wrote the table and rolled it back, so opening the console's dialog stopped the tenant's writes. It now counts the orphans of the staged copy in a read transaction. The dry run of a revert or a virtual table needs SQLite's own checks of the written rows, so it writes a private copy of its snapshot, without the write lock.

## Times on a development cluster

| On `bilberry dev`, on a busy machine | Reply, s | Writes pause, s |
|-|-|-|
| Revert one row, in 4 GB | 0.15–0.4 | 0.01 |
| Revert 100,000 updated rows; deleted rows | 3.9–4.6; 2.1–3.1 | 1.3–1.8; 1.0–1.3 |
| The same number, spread over 1.1 GB (one run) | 25 | 8 |
| Compare 20,000 later commits to a 20 MB table; 50,000 to another table | 1.7–2.8; 0.2–0.5 | |
| Revert 100,000 of 2 million rows, 10 s after the mistake, during 400 to 700 updates a second | 18–39 | |
| Revert 30,000 of 300,000 rows, 10 s after the mistake, during 3,500 commits a second | 20–22 | under 0.9 |
| Restore 100,000 rows; 1.1 GB with two indexes | 1.6–1.9; 49–52 | 0.4; 11 |

## Times through the CLI

One run each, on one node of `bilberry dev` with a tenant of 4.2 GB, at a load of 85 to 220. A writer on the tenant and one on a neighbour each committed every 10 ms.

| Call | Reply, s | Longest wait of the writer, s | The neighbour's p99, ms |
|-|-|-|-|
| Diff of 1 row; of 100,000 | 0.35; 7.7 | | 17 |
| Revert 1 row | 1.1 | 0.03 | 22 |
| Revert 100,000 updates, 179 of them rewritten: dry run; with `skip` | 8.7; 7.6 | 0.03; 2.4 | 17; 16 |
| Revert 50,000 deletions, 100 MB: dry run; real | 4.2; 4.2 | 0.02; 1.7 | 17 |
| Restore 2 GB: dry run; real, three runs | 61; 97 to 118 | 0.4; over 30 | 35; 22 to 46 |
| On a new fork: diff and revert of 100,000 updates; restore of 200,000 rows | 5.3, 11; 2.5 | 3.7; 0.5 | 62, 66; 26 |
| Diff of 100,000 rows after the deletion of the fork; of the tenant | 5.6; 18 | | 96; 45 |
