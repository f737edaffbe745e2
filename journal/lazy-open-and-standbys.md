# Lazy open, hydration and standbys

## Problem

A claimer downloaded the whole database before it changed the manifest, so a failover took 17 s at 4 GB and would take minutes at 60 GB. That download was also a safety check: a tenant with a damaged backup waited for the node that had its files.

## What starts sparse

| Case | Choice | Reason |
|-|-|-|
| Fork, claim, rebuild | Sparse | Nothing serves the tenant meanwhile. |
| Move of an idle tenant | Sparse | Nobody waits for its pages. |
| Move of a tenant in use | Whole first | Its owner serves at full rate during the download. A sparse start would add a slow period that moves never had. |
| Under 1 MiB with its history | Whole | It takes as many round trips, and keeps the check. |
| Known damage, or sparse files that failed their check | Whole | A second sparse copy would meet the same fault later. |

The files stay open from a claim's first step to the first request. They were opened three times.

## Commits on a base that proves damaged

| Option | Result |
|-|-|
| Move the tenant back to the former owner, by the existing offer | Needs no new call, but statements fail until the loss is recorded and the move is done, even when the former owner is running. After an idle move that would be worse than before. It remains for an owner with no files at all. |
| List former owners in the manifest | Not needed. A collector must ask the owner whether it is hydrated anyway, and that call tells the owner who has a copy. |
| **Read the pages from the other copy** | Chosen. |

The other copy is rarely at the base: its checkpoint is behind its log, and after a second failover the base is later still. Replaying in place is what destroyed last copies, and a clone needs the database's size in free space. It therefore replays onto a temporary sparse page store whose base is the retired files. The replay checks the target's checksum.

An owner does not advance its standby while it is itself sparse or repairing, so a standby is never ahead of a base that it may have to serve.

While no copy has a lost page, writes are refused: no restore could give them back. The repair's snapshot is taken at the latest txid. The txids from the claim to the repair are then [recovered](lost-point-recovery.md) from the former owner's retired copy.

Retention needed no new rule. A snapshot waits for hydration, so no later snapshot can let the base expire.

## Standbys

A standby reuses the first step of a move, every 2 s. It reads from the store, so it adds nothing to a commit. Streaming the log to it would save up to 2 s of replay at a claim, but would need its own rules for void records.

`bilberry bench machine-loss --size 1GB`, 2,000 txn/s, three nodes on one shared 32-core machine, profile `s3`. **Each column is one run, at the load average shown, so the times do not compare the designs.** The costs are from 12 s before the loss, with five tenants.

| | Standby | No standby | Standby, ten tenants |
|-|-|-|-|
| Load average | 113 | 177 | 80 to 133 |
| CPU of the two other nodes, cores | 0.36 and 0.15 | 0.15 and 0.15 | |
| GETs a second | 27 | 1 | |
| Bytes from the store, MB/s | 3.3 | 1.1 | |
| Copies on disk | 2 | 1 | 2 |
| Busy tenant writable | 5.0 s | 5.1 s | 4.3 s |
| Back at its full rate | not within the run | not within the run | 19 s |

So this standby costs about 0.2 cores and 26 GETs a second. At $30 a core-month and $0.40 a million GETs, that is $0.006 a million commits, four fifths of it for requests. Each round reads the manifest, the stream index and the packs' directories again; the owner could send those instead. The time to full rate with and without a standby is still to be measured on an idle machine, with `--set standby_commit_rate=0` for the second case.

## What failed

- The first version never registered the standby's call. The simulation's coverage count showed no promotion in 3,000 seeds.
- Only sparse files asked other nodes for pages. A rebuild whose backup could not be opened by page gave up beside an intact standby.
- A rebuild from a pending snapshot's view retired that view, so the snapshot would have been superseded. A snapshot is now also taken from retired files.
- A checkpoint at a restore generation's base was taken for a rollback. The last release started that generation after the restoring transaction, so its intact files were retired. The generation's id now tells the two apart.
- A drain waited without a bound for a repair that could not upload.

## Later measurements

- **A fork's hydration slowed its own first write.** At 1 GB, three alternating runs gave a median of 2.30, 2.19 and 2.12 s, and 0.69, 0.68 and 0.59 s once a fork of 32 MiB or more waits 2 s before it hydrates. A separate limit for urgent range reads gave 1.96 s alone, and was discarded.
- **The standby read the owner's index and every later pack** at each step. The owner now sends the tail. `one-server` went from 17.5 to 27 reads a second to 12.6, in runs of different sizes and on differently loaded machines.
- **Closed sparse files counted with their whole size.** After 500 expiring forks of a 60 GB tenant and a restart, a node had reserved 8.9 TB and refused forks. That voided two runs, whose queries took a median of 0.62 and 1.33 s and whose scans reached 55 and 61 MB/s. No test had restarted a node with many shared forks. Absent pages are now subtracted.
- **A rewind of 200 commits takes 2.3 s at 60 GB** (five samples, at most 2.6 s), against 0.97 s at 1 GB. Each sample followed a restart, and all but the first an unfinished snapshot. The cause was not traced.
- Time to full rate with and without a standby has not been compared on an idle machine.

## Rules in detail

A fork, a claim, a rebuild, a switch and the move of an idle tenant start with **sparse** files, and serve requests at once. An absent page is read from the store when a statement needs it. During a store outage, such a statement fails with `unavailable`. The move of a tenant in use downloads the database first, since its owner serves it meanwhile. Any move first waits for the snapshot of an in-place restore's undo point, of which the owner may have the only intact copy, unless the owner lacks the space to open the database.

**Hydration** fetches the other pages in the background, and ends by checking the whole database's checksum. Status shows `hydrated` from then on. A node reserves the disk space at the start, hydrates a few databases at a time, owners before standbys and then the smallest first, and continues after a restart. No snapshot is taken until then, so retention keeps what the files depend on. A shared fork is never hydrated.

| Event | Result |
|-|-|
| The tenant commits | Every 2 s the standby replays the published transactions from the store. It is never on the path of a commit. |
| The tenant is idle | The standby closes its files, and makes no store request. |
| An in-place restore | The standby keeps the undo point until its snapshot is uploaded. After a switch it retires its files, and starts again. |
| The standby restarts | It continues with its files. |
| The standby drains, is low on disk space, fails for 2 minutes, or hydrates no page for 10 | The owner selects another. Refused work that lacks more than twice the size of the node's standbys does not count as low space here. |
| The tenant has been neither busy nor large for 10 minutes | The standby's copy is retired. |
