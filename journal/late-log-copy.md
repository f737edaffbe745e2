# A late log copy, damaged frames, and commits beyond a seal

## The problem

Two reproductions lost acknowledged rows with health `ok`. In both, one member was down and the store was unavailable, so 20 commits were only on the owner and the other member. The owner then returned with a flipped byte in its log (14 of 25 rows remained) or on an old disk (5 of 25), and the intact member started 8 s late.

There were three causes. The recovery waited one `suspect_timeout` for the third copy and then sealed with two. `logfile.Open` took the first invalid frame for the end of the log. The late member then deleted the only copy, because the epoch was sealed.

The simulation had known of the first cause and excused it as an "undetectable rollback". The rollback is undetectable, but the loss is avoidable: the recovery knows that it has not heard from a copy.

## Which copies prove the end

An acknowledged frame is on the owner and on some member. So for each member, the recovery needs one good copy out of that pair. With at most one faulty disk, a pair is covered if one of its copies is verified, or if both reply. Over all pairs, that leaves a verified owner, all members verified, or a reply from everyone. The grace period is gone, and the rule is shorter than before.

| Option | Result |
|-|-|
| A longer grace period | Moves the loss to a later return |
| Once one copy is provably faulty, trust the others without waiting | Within the promise, but the silent node will return if only one disk is lost, and waiting also survives a second fault. Rejected. |
| Acknowledge on all three copies, and record each change to two | The record has to be made while a member and the store are down, so it would be on the same two disks. No gain. |
| Wait for a reply from every copy | Chosen |

The price: "all nodes restart and one machine never returns" no longer recovers unattended. The two survivors see exactly what they see in the second reproduction, so no rule can serve both. A node with the lost id on an empty disk is a reply, and ends the wait without loss.

To keep that case narrow, a member that makes no progress for 5 `suspect_timeout` now leaves the index even without a spare. Otherwise a three-node cluster with one dead machine would block at every later crash. The first design proposed the removal on the timeout alone. During a store outage that proposal would stay pending, and a pending proposal needs both member sets, so a rolling restart would have stopped commits. The removal now starts only after an index read has succeeded. What remains: if a removed member returns during a store outage, it cannot acknowledge alone until the store is back.

| Simulation, with damaged frames and late nodes | Result |
|-|-|
| Old protocol, 3,000 seeds | 2 lose a write |
| The same, with a fault that returns the second holder of the last commits last | 17 lose a write |
| New protocol, 100,000 seeds | None: 745 million events, 165,623 seals, 44,461 damaged frames, 149 s on 8 cores |

In 10,264 of those seeds the recovery waited for a lost machine. The check requires that such a wait has one of the two causes in `docs/replication.md`, and that an empty replacement ends it.

## Damage or a torn write

With replicas, the new quorum already treats a shortened copy as a rollback. Telling damage from the end still matters for `log_replicas: 0`, and for damage at different offsets of two copies.

"A valid frame follows" is no test: the sectors of one unsynced batch land in any order. Two tests are used together:

- A file `end` records the fsynced end. It is written after the fsync, so it is a lower bound whatever happens to it. It finds lost and truncated files and damaged size fields.
- Above that offset, an invalid frame is torn only if it has zeros where a missing sector would leave them.

Writing `end` directly after each fdatasync cost one client with two replicas about 15% (551 and 553 µs a commit before, 630 and 639 after, in the two quiet runs of four). From a 20 ms timer, no cost shows: 589 to 676 µs before and 594 to 686 after in four runs on a shared machine, and 1,262 against 1,829 in a fifth under heavy load. Putting the offset into the log file would add a sector to every fdatasync, and was not tried.

Not detected with `log_replicas: 0`: a rollback of the whole disk, and damage that looks torn in frames of the last second before a power loss or the last 20 ms before a crash.

A backfill used to send damaged frames, which the member refused for ever. Ending the epoch was the first fix, but that stops commits for the rest of a store outage. The owner now reads the frames from the other member, and ends the epoch only if that fails.

## When copies are removed

`KindSealed` is no evidence: a sealer with a quorum can lose the race to one that accepts loss, and still sends it. A member now reads the index. If that records a loss for the epoch and the copy has commits beyond it, the copy moves to `quarantine/`. The owner makes the same check while it contacts its replicas. Beyond a seal with a quorum nothing was acknowledged, so ordinary failovers keep nothing.

Members still trim what the stored index covers, about 5 s after a pack is confirmed. If the store destroys a pack within that time, the seal ships it again. If it does so later and the owner's disk is lost before compaction, those commits are gone and are reported. Keeping the frames until compaction would triple the disk space for retained log, and would need a way to read a sealed epoch from a member, which does not exist. That case is a destroyed object and a lost disk together, and was left.

A damaged frame in the owner's log below the shipped offset is not rewritten. The records before it of the same tenant, or after it in an earlier epoch's log, are read from the store.

## Time to recover

| Median, three nodes, shared machine | Before | After |
|-|-|-|
| Kill and restart until the first commit (5 runs) | 2.20 s (1.86 to 2.56) | 2.28 s (1.95 to 2.44) |
| Kill until the first commit on another node (3 runs) | 12.21 s (11.20 to 12.25) | 12.25 s (12.22 to 12.26) |
