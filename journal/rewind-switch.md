# An in-place restore whose time does not grow with its change

## Problem

[The restore by differing pages](in-place-restore.md) ran its steps in sequence: read the target, compact the log, restore the whole database as a proof, lock, publish, commit a generation, compact again, and log each differing page. On 8 cores at 1 GB, undoing 200 commits took 2.3 s and paused writes for 0.85 s. Undoing an update of every row took 4.5 s and paused them for 1.7 s.

## The proof

| Step | Before | Now |
|-|-|-|
| The recent state | Compacted, then restored, after the target was read | Restored from the packs as they are, beside the read of the target. Only damage leads to the compaction and repair. |
| With a standby | The same | The standby checkpoints it. After 1 s without its answer the store is read too, and the first success counts. |
| The commits since | A segment and a manifest change under the lock | Read from the store, or checkpointed by the standby, beside the generation's manifest change |

On the same 8 cores that alone gave 1.1 s and 0.33 s for the 200 commits, and 3.3 s and 1.3 s for the update (two samples each).

Rejected: proving only the replaced pages. Damage to any other page, and then the loss of the owner's disk, would lose the undo point. Also rejected: no generation for a small restore. Its pending snapshot is what makes owner and standby keep the state, so a second mechanism would have replaced it.

A standby kept an undo point only while its snapshot was pending. If a third node claimed the tenant and superseded that snapshot, the standby replayed over the last copy. That was harmless while a proof preceded every restore. It now keeps any undo point without a snapshot.

## A large difference

| Option | Reply | Pause | Verdict |
|-|-|-|-|
| Encode the patches before the lock | Grows | Grows: the log replicates them under the lock | Not built |
| Restore a whole copy, then switch | A full restore | Constant | Not built. It needs the same format, for about a third less than the transaction. |
| Switch to sparse files, and write the real segment later | Constant | Constant | Not built. Readers need the link meanwhile, so it adds a job and removes no case. |
| Switch to sparse files | Constant | Constant | Chosen |

The switch is a handoff to the same node with another start. It reuses the detachment, the ownership epoch, the load, and the collector of retired files. The planner already followed a parent to a lower txid, for accepted losses. What changed is each place that took the nearest earlier snapshot for the start of a path: lost ranges, the latest path, range scrubs, expiry, held objects and `cluster recover`. Expiry keeps the target until a snapshot after the switch is the oldest, so a damaged snapshot still loses nothing.

The last segment is committed in the switch's own manifest change. As a change of its own it added 0.15 s to the pause, and a compaction before the pause added 0.8 s to the reply. Both are single traces.

**Costs.** The tenant is sparse until it is hydrated, its standby downloads it again, both need space for two copies, and open transactions end. A transaction pauses writes for about 1 s a GB of difference, and a hydration takes about as long for each GB of the database. So a restore switches only from 64 MiB and an eighth of the pages. That share is an estimate, not a measured optimum. Hydrating unchanged pages from the retired file would remove it, but nothing would check such a page before the last one arrives.

**A damaged target** is found after the reply. Three rules keep the way back open. A tenant in that state may switch again without a proof of what it replaces. The undo point of a switch is restored before another switch relies on it. And the owner takes offered copies although its latest state is unrestorable. The third was missing at first: with one damaged snapshot under both states, the tenant stayed unusable beside its intact retired files. 150 seeds with about 1,300 switches had passed without it.

**Not built:** a switch for a reset, or for a fork that depends on its source. It would need a second pin. A clock that no answer of the store has checked, or a full disk, also selects the transaction.

## Measurements

`bilberry bench point-in-time --size 1GB --transactions 2000 --seed 1 --operations OPERATION`, profile `s3`, on a dedicated 32-core machine that ran four such clusters at once. A cell is the range of three runs' medians, with two samples a run for `rewind` and one for `bulk-rewind`.

| Without a standby | Reply, s (target 1.7 at 1 GB) | Write pause, s (target 0.5) |
|-|-|-|
| `rewind`: 200 commits, a transaction | 1.11–1.34 | 0.31–0.45 |
| `bulk-rewind`: every row, a switch | **1.79–1.83** | **0.95–1.11** |

A timeout of 50 s a run voided all runs with a standby, and all but one of the earlier code, which gave 2.41 s and 0.85 s for `rewind`. It also ended one `bulk-rewind` run after its sample. So this is no alternating comparison. Allow 80 s.

With a standby, on 8 shared cores at 600 MB, three switches replied in 1.0, 1.6 and 5.3 s, and paused writes for a median of 1.06 s. The slowest waited for a standby that was behind, which led to the 1 s rule above. Nothing above 1 GB was measured.

## Rules in detail

An in-place restore takes the next txid, so the replaced history stays restorable. While writers go on, it lists the pages that have changed since its point. It also has the standby checkpoint the current state, or else restores that from the store, repairing the backup if that fails. The commits since then follow in the pause.

| Difference | Steps |
|-|-|
| Small | It reads those pages, takes the write lock, starts a generation at the replaced state, and commits a transaction that must have the point's checksum. Owner and standby keep that state in a view until its snapshot is uploaded. |
| Large | It **switches**: it detaches the tenant, and one manifest change adds a generation whose parent is the point. The tenant loads again with sparse files. Owner and standby retire their former ones. |
