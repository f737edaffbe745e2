# Recovering a lost point from a retired copy

## Problem

A repair took its snapshot at the latest txid only. After a failover onto a damaged backup, the claim's txid and those up to the repair stayed lost, although the former owner had the claim's state and the later segments were intact. The last release kept the claim's txid. The same held for any retired copy of a lost point, which also blocked its node's drain.

## Options

They were compared by reading the code, not by measurement.

| Option | Result |
|-|-|
| Only replace a damaged snapshot | Needs a copy exactly at a generation's base. Used in that case. |
| A list of extra snapshots in a generation | Restore, scrub, expiry, pins and the orphan sweep would each need a new case. |
| **Insert a generation at the point** | Chosen. Those all work unchanged. An intact segment that spans the point is rewritten as two, whose points then need a full restore. |

An offer names only txids. The owner takes the position from its own chain, and the upload checks the pages against that checksum, so a void state cannot enter the backup. Parent links never change, so the next generation does not name the inserted one. The inserted one takes the next one's creation time, since expiry stops at the first generation that is too young.

A damaged segment is not split: it may be put back, and some of its points may restore. A copy within one, or within a range that compaction skipped, stays on its disk as before, unless the logs fill that range.

## The empty snapshot

A created tenant's first page depends only on the page size, `auto_vacuum` and the SQLite version. The repair tries 1,650 combinations against the base's checksum. Asking the linked SQLite for the page would fail after its next upgrade. Most tests of lost points had deleted that snapshot, so they now import their empty database.

## Found on the way

- The first version took any failed upload for a copy without the point. A returning node offers before it serves pages, so in one run of ten the recovery waited for the next periodic offer. A transient error now fails the offer, for undo points too.
- An idle database was closed without a commit that arrived during its checkpoint, if that took longer than `idle_timeout`. The log still had the commit. A test that waited for the file failed on a saturated machine.
- A standby's hydration could hold the memory that an owner's waited for. An owner now cancels it, and it continues later.
