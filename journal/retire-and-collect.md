# Retire and collect

## Problem

Sixteen call sites in `control/tenant` could delete or overwrite local data, each by its own rule. Two more last-copy faults appeared after the last special case was added:

- A former owner applied its log to its files in order to offer their latest state. That overwrote the checkpoint, which was the only copy of a lost point.
- In simulation seed 1611, a rebuild examined the files when its download started, and deleted whatever was there at the end. The disk had rolled them back in between, to the only copy of txids 17 to 47.

Both come from one pattern: the proof and the destruction were apart in time or in code, and the proof was about a position, not about the bytes that were destroyed.

## Decision

`control/localcopy` owns the files. A handler can only rename a directory into `retired/`. One collector reads the states from the retired bytes, proves each, reads them once more, and deletes. Nothing writes to retired files: an offer computes the position that the log leads to, and a tenant that needs retired files gets a clone.

| Question | Options | Choice |
|-|-|-|
| Where is the role recorded? | A role file with the ownership epoch; or the manifest | The manifest for an owner. An owner checkpoints before its ownership and each generation start, so an older checkpoint shows both a takeover and a rollback, and directories of the last release need no migration. A role file would be rolled back with the files, or not, by chance. A standby has a marker file. |
| Where do a former owner's log records wait? | Copied into `retired/`; or in the node log | The node log. A copy needs space on a disk that may be full, and loses the log offsets by which records are confirmed when their pack is lost. The collector holds them by a token that any arrival of the tenant revokes. Only records that leave the chain are copied. |
| What is restored as proof? | The log's last state, and the checkpoint if a snapshot lies in between; or always the checkpoint | The checkpoint. With intact segments for the log's records, it gives every later state. That is one restore, as before, and removes `maySkipState` and its race with a new snapshot. |
| Are files in `salvaged/` proved? | Yes; or kept | Kept. They have no hashes, and the last release promised that only an operator removes them. |

A snapshot view shares pages with the live file, so it cannot be renamed. It is proved first, and cloned into `retired/` only if the store lacks it.

## A proof without scratch space

A tenant that had filled its node's disk could not be drained: the proof's restore spills patches beyond 96 MiB, and the disk refused that. A proof by the new owner was rejected, because the same tenant fills that disk too. A higher priority for the spill file only moves the limit. A restore now halves the page ranges of a pass whenever its spill is refused, and a single range applies the history as it is read. That replaced the eviction's own workaround, a new snapshot. With 432 MB on a 1,300 MiB disk, the drain took 3 s (one run, busy machine); before, it did not end.

## Cost, and a wrong guess

We expected to remove more code than we added. Without tests, `control/` lost 1,211 lines and gained 1,641. The lifecycle lost nine actions, two events and two states, and the three replay exceptions are gone. But the collector needs its own scheduler, since copies are now retired while their tenant is served, and a package boundary costs declarations.

A failover onto a damaged backup needs space for a second copy of the database, where it used to replay in place.

## Rules in detail

One **collector** deletes retired copies, four at a time. It waits until the tenant's owner is hydrated, unless disk space is low, and then needs the evidence above. Files and the log records that follow them stay until both are proved. A proof costs one restore of each state, and needs no disk space.

If the store lacks a state, the collector offers the copy to the owner. The owner writes segments from the offered log, also for a range that was listed as lost, and repairs from its own database. It also uploads, from the offered copy, an undo point whose snapshot a failover interrupted. If it has no database, it moves the tenant to the offering node, which builds a database from the retired files without changing them.

If the offered files are at a lost point, the owner uploads them as a snapshot, in a generation with reason `recovery` unless one starts there. That point and the intact segments after it then restore. Within a damaged segment or a skipped range, only that point is recovered, and the segment's end if the copy leads there. So is an expired txid that a fork pins, also from a retired log. A copy that still holds a lost point stays until that point expires, and `/healthz` reports it.

A draining node claims no tenant that it holds nothing of. A drain returns once the collector is done, no creation, claim or move is under way, and the tenants of the node's abandoned streams have owners. The disk may then be erased. If a retired copy holds a state that no backup has, the drain moves every tenant and then fails with `conflict` and the copy's path. Move or delete that directory, and drain again. The same holds for a quarantined log. The drain also fails while another node's log needs this node as a replica. It fails too, and keeps the files, if their tenant cannot be claimed or its owner stays silent for 2 minutes. A tenant without a database, whose loss is recorded, moves and fails over like any other.
