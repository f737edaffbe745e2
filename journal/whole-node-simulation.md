# Simulating whole nodes

## Problem

The checker's campaigns passed, and aimed tests then found over 25 ways to lose data or answer wrongly. The checker runs in real time, so a run costs minutes on 8 cores, and it stays clear of the mixes in which those faults live: it repairs damage before the next round, loses a disk only in a recovered cluster, and has no clock steps, power loss, expiry, name reuse or `accept-loss`.

[The simulation](../docs/internals/testing.md#simulation) had to find such faults without being told of them, and be cheap enough for 20,000 seeds. Its author wrote none of the fixes.

## Decisions

| Question | Choice | Reason |
|-|-|-|
| Many seeds in one process, or one each? | One process each | A panic or a frozen bubble then fails one seed, with its trace and stacks. Libraries may also keep channels of the first bubble. Sharing a process was not measured. |
| How is content checked? | Each write appends its id to a table, and its other rows follow from that id | The checker replays SQL, so it has no expected content after an unanswered write whose txid damage has destroyed. Here every file states its own history. |
| Which tenant did a call reach? | SQL uses tenant tokens, which name a tenant id. Other calls are attributed only if the name's binding was the same before and after. | With name reuse, a name does not identify a tenant. |
| Which operations and faults does a seed use? | A random subset, on one to three names | A fault that needs four steps is too rare in a uniform mix. No uniform mix was measured. |
| When is a failure excused? | Only by the key of an object that a fault damaged, an accepted loss, or the loss of both backup and files | "Some fault was active" would excuse nearly everything. |
| How is a node paused? | Its network and store traffic is delayed | Goroutines cannot be suspended, and blocking a file call under a mutex freezes simulated time. |

A seed costs 2.6 s of CPU time. In a profile of one seed, the AWS SDK and the emulator took 30%, and the simulation's own restores 5%. The default 200 seeds took 135 s on four cores of a busy machine, with 11,612 acknowledged writes and 37,907 compared files.

## What it finds in the code before the fixes

Seeds 10001 to 12000 ran on commit c0b9ff1, which has only the injection points. 1,953 failed. Traces were assigned to known faults by their violation kinds and the faults in their schedules. For each row the example's trace was read; the counts are those of the assignment, and seeds that fit two rows or none are left out or counted in both.

| Known fault | Violation | Seeds | Example |
|-|-|-|-|
| An idle node does not close time | `time_not_closed` | 1,768 | 10001 |
| A clock step changes timestamps and expires history | `timestamp_untrue`, `early_expiry` | 132 | 10001 |
| An unreadable object is taken for an outage | `verify_failed`, `tenant_unavailable`, `node_not_ready` | 115 | 10030 |
| A node with a shorter retention expires history | `early_expiry` | 68 | 10013 |
| A tenant lands on a drained node | `drained_node_has_tenant` | 35 | 10063 |
| `accept-loss` reuses txids | `txid_meaning`, `lost_write` | 25 | 10003 |
| A refused undelete has an effect | `refused_effect` | 23 | 10151 |
| A missing last pack is not named | `damage_not_named` | 13 | 10222 |
| A name that lost both copies splits its tenant | `split_name` | 11 | 10280 |
| Undo fails after undetected damage | `undo_failed`, `last_copy_undo_point` | 11 | 10500 |
| Lost writes to a database and its hashes break the backup | `intact_point_failed` | 10 | 10119 |
| `restorable` lists the base of a pending repair | `listed_point_failed` | 4 | 10325 |
| A change of owner destroys a deleted tenant's only copy | `last_copy_database` | 3 | 11446 |
| An import without a manifest is erased | `last_copy_database`, `tenant_vanished` | 2 | 10698 |
| A change of owner discards log that no segment covers | `log_discarded` | 1 | 10968 |
| `accept-loss` forgets a published pack | `position` | 1 | 11529 |
| A flipped byte in a log and a late replica lose commits | `lost_write` | 1 | 11154 |
| A rolled-back disk and a late replica lose commits | `lost_write` | 1 | 11114 |

It also found faults that were on no list:

- An undelete that overlaps the creation and deletion of a newer tenant gives the name back to the older one (`split_name`, seed 11554).
- While an undelete is being refused, the older tenant answers `status` and `point` for the reused name (`split_name`, `txid_meaning`).
- `verify` misses a damaged pack that the stream index does not cover yet, and that pack hides later commits from a restore (`listed_point_failed`, seed 10162).

### What it missed

These did not appear in those seeds. The reasons are estimates from the schedule's probabilities.

| Known fault | Why |
|-|-|
| A crash during an undelete, while a creation of that name gets 503s | Reachable, but it needs a store fault on `names/` and a crash within one undelete that races with a creation. |
| A repair keeps a corrupt bulk segment | One seed in 12 makes a bulk write, because it costs the most. The flip must hit that segment while the log still has it. |
| A torn upload overwrites a record's only valid copy | It needs damage to one copy, then torn uploads of that record, with no successful write in between. The last-copy check ignores damage of the last seconds. |
| A corrupt index of an obsolete stream blocks `accept-loss` | It needs a failover, the loss of both copies of that one index, and then the loss of several disks. |
| `verify` skips a segment that is already marked | It needs a second damage to the same segment, and a point that depends on its intact part. |
| A node on a copy of the bucket reaches the original cluster | There is one store. |
| Unknown manifest fields are dropped | All nodes run one release. |
| A late `accept-loss` claim applies to a later stream; an unrepairable tenant blocks a drain | The operator accepts a loss only while nothing delays messages, and no rule requires a drain to succeed. |

The first schedule found neither of the two late-replica faults in 2,000 seeds. They need a commit that is in only two logs when one of those disks fails, and independent faults rarely line up so. A disk fault is now often preceded by cutting its node off from the store and killing one other node, and half of the time all nodes crash with it. That is a bias towards a known kind of fault. It still leaves one seed in 2,000 for each, so the replication simulation remains their main test.

## What it found in the fixes

| Finding | Violation |
|-|-|
| An unreadable newest pack blocked a recovery although all three logs were intact | `node_not_ready` |
| A commit between an in-place restore's proof and its pause was not covered | `undo_failed` |
| A damaged pack above the stored index hid commits after `verify` had passed | `listed_point_failed` |
| A torn `identity` file kept a node from starting | `node_not_ready` |

[The last-copy oracle](last-copy-oracle.md) has its own findings.

## False alarms

| Report | Cause | Change |
|-|-|-|
| `intact_point_failed` when every read was corrupted | A record of 81 bytes gets the same wrong byte repeatedly, which is how the client recognises damage | At most 20% of reads are corrupted. A store that corrupts all reads of a small object can still be taken for damage. |
| `intact_point_failed` for SQL errors | A statement's error has the key only in its message | The message is searched |
| `node_not_ready` with two damaged logs | A flipped byte stays unnoticed through a recovery, so the next round's flip was a second one | Later disk faults go to the same machine |
| `unlisted_loss` during a repair | The base of a pending repair is rightly in neither list | `lost` must be complete only after `verify` |
| `tenant_unavailable` for an expired tenant | The audit used a status from before an unanswered delete | It reads a new one |
| `early_expiry` after a partition | A status has the last durable txid, while later commits, which already have their times, wait for a replica | Only SQL and exports prove that a txid was still the latest |

A wrong guess: the `undo_failed` above was first taken for a false alarm, because the undo through the API worked, and the rule got an exception for packs. The service could keep the strict promise, so the exception was removed.

## Five failures in 20,000 seeds

| Seed | Cause | Change |
|-|-|-|
| 2236 | A node had a cached route and an open connection to an owner that lost power. Nothing had made it probe that owner, so a request after the failover waited 12 s and failed. | A request is forwarded only to a node that has answered within `suspect_timeout`. Retrying reads was rejected: a write would still have had an unknown outcome. |
| 19315 | The backup was damaged, and the last-resort replay hit a damaged page. That error looked transient, so `verify` never finished. | The backup's damage is returned for every such failure. The regression test showed that a move failed in the same way. |
| 9895, 14056 | False alarm. A damaged chunk was uploaded again, which gave it its old ETag, and the oracle kept the damaged bytes in its cache. | The oracle never caches a key that was damaged. |
| 6515 | False alarm. The oracle took a checkpoint for the loss of the file, although this one ended at the undo point. | It applies the real header write and scans the result. |

A test of seed 2236 on four whole nodes passed without the fix, probably because each survivor there probes the owner, as its monitor or to replace it as a replica. The regression test uses the forwarder alone.

## Rolled-back disks and undo points

| Seed | Cause | Change |
|-|-|-|
| 2460, 14789 | A rollback brought back files from before an in-place restore, whose earlier history was damaged in the store. The owner replayed over them without a proof. | Covered by the read-back of files that precede a generation, which landed after that run. |
| 10838 | The same, but every snapshot was damaged, so the read-back leads to the last-resort replay, which overwrote the undo point. | The files are copied to `salvaged/` first. So is a checkpoint if the backup lacks both it and the end of the log. The oracle counts that copy by its checksum. |
| 223811 | False alarm. A torn upload was deleted by a fault and uploaded again. Undoing that recent damage put the torn bytes over the intact segment. | The oracle counts the store as it is and after each step of the undoing. |

## Rules in detail

During recovery the simulation acts as an operator. It puts back a record that has lost both copies or stays rolled back, moves an unrepairable tenant to a node that has its files, and accepts a loss only if several disks were lost or a tenant lost both its backup and its files.

A third of the seeds end with one fault in a healthy cluster: a machine that stays down, also during another's restart; a slow disk; or a step of every clock. The tenants must return with no operator. If all nodes crash and one machine is gone, the operator may only run `node remove`.

Each write appends its id to a table and derives its other rows from that id, so every file and query result states the history that produced it.

| Flag | Default | Meaning |
|-|-|-|
| `-first-seed`, `-seeds` | 1, 200 | The range of seeds |
| `-concurrency` | the cores | Seeds at a time. Each has its own process, so a panic or deadlock fails only that seed. |
| `-max-failures` | 20 | Failing seeds after which no more start; 0 runs all |
| `-variant` | 0 | Another order of goroutines for the same seeds |
| `-traces` | `bilberry-simulation` in the temporary directory | Receives `seed-N.trace` for each failing seed |
| `-seed-timeout` | `5m` | Real time after which a seed counts as a deadlock |
