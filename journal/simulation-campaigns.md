# Campaigns of the whole-node simulation

Seeds do not replay exactly, so each campaign samples new interleavings. No failed campaign was repeated on unchanged code. The triage entries beside this one have the causes.

| Commit | Seeds | Failed | Kinds |
|-|-|-|-|
| c0b9ff1, before the fixes | 2,000 | 1,953 | 28 kinds |
| 4f6bb8e | 4,000 | 11 | Last copy of log, listed point, start-up; five were a rule error |
| a78b910 | 6,400 | 2 | Last copy of a database; a rule error |
| 6b927cd | 7,200 | 3 | Last copy, drain; a rule error |
| b3c87b1 | 20,000 | 9 | Last copies, a stale route, a stuck verify |
| 8c10444 and db1e3fb | 25,000 | 7 | Undo points and snapshot views after a rollback |
| 2b7a344 and 1df0222 | 40,000 | 10 | Expiry during a proof, drains, unlisted loss, last copies |
| 04ef064 | 20,016 | 4 | A damaged pack after an accepted loss, verify beside a commit, unlisted loss |
| 16b52ad | 20,000 | 2 | A claim on a draining node |
| 48d5207 | 20,000 | 3 | Reused names, a status during an undeletion |
| 6e03ad4 | 20,032 | 0 | |
| 6e03ad4, unused seeds | 10,016 | 1 | An import was refused with `tenant_exists`, its node stopped before marking it deleted, and recovery finished it once the name was free. It now has an unknown outcome. |
| 1953776 | 20,032 | 2 | **Open.** Seed 1611: a removal destroyed the last copy of txids 17 to 47. Seed 16547: `compact` reported a missing segment that no fault had damaged. Their traces are in `traces/`. |

We expected the failures to end after two or three rounds. They stayed near one in 5,000 to 10,000 seeds instead, with new kinds each time, and at least two were caused or exposed by an earlier fix. A clean campaign therefore bounds the rate and does not show that no fault is left.

## Process-level campaigns of the first release

At commit 427dbc8, **all 41 runs passed with no violation**. They used AMD EPYC virtual machines with 4 GiB per core, and the emulator as the store.

| | `check-long` | `check-endurance` | `--cluster`, 9 min |
|-|-|-|-|
| Seeds | 1 to 32 | 1 to 8 | 1 |
| Machines | 8 cores for each cluster | 8 cores for each cluster | Six 2-core servers, a store and a checker |
| Process, network and external faults | 2,570 | 2,815 | 27 |
| Store and disk faults | 2,202 | 2,364 | |
| Objects damaged (during other faults) | 397 (122) | 419 (138) | |
| Acknowledged writes | 374,170 | 430,828 | 141,007 |
| Tenants | 2,334 | 2,113 | 170 |
| Restores equal to the replayed SQL | 164,232 | 190,870 | 14,643 |
| Of those, also compared with an export's bytes | 59,575 | 66,284 | 3,587 |
| Restores without an expected content | 0 | 0 | 0 |
| Timestamp answers proved exact | 32,501 | 37,585 | 3,472 |

The `--cluster` faults were 11 power losses that discard unsynced writes (four of all servers, also during a store partition and on slow disks), six partitions, six clock steps of up to 90 s, two periods of slow disks, a pause and a destroyed machine.

## The checker at 6e03ad4

With the flags of `check-long`, **all 32 seeds passed with no violation** at commit 6e03ad4. Each cluster had an 8-core AMD EPYC virtual machine, and the emulator as the store.

| Count | Total |
|-|-|
| Process and network faults | 2,566 |
| Acknowledged writes | 370,937 |
| Tenants | 2,396 |
| Restores equal to the replayed SQL | 164,088 |
| Restores without an expected content | 0 |
| Timestamp answers proved exact | 32,460 |
