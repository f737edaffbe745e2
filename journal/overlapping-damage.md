# Damage during other faults

Problem: the campaign damaged an object only on a recovered cluster, and repaired it before the next fault. No repair ever met a crash, a failover or a full disk. Name bindings, stream indexes and archives were never damaged.

## The schedule

Each damage episode keeps its two rounds and gains two: damage to one copy of a name binding, stream index or archive alone, and damage to any of the seven kinds during other faults.

| Question | Chosen | Rejected |
|-|-|-|
| Which faults overlap the damage? | A process, a network, a store and a full-disk fault are active at that instant. A fifth affects the tenant's owner up to 0.3 s later, and in half of the rounds a `verify` is running then. | An ordinary random round. Its faults start up to 2 s late, when most repairs are over. |
| When is the object selected? | Before the faults, 0.5 s before the damage. | During them. A pack needs a `sync` first, which can wait until they end. |
| Where do the random numbers come from? | Two new streams, so every seed keeps its earlier rounds. The durations grew by a fifth, so that those still run. | More entries in the existing cycles. That changes every seed and makes each earlier fault rarer. |
| How are record keys found? | `bilberry inspect` of the manifest. It also shows that both copies are intact before the damage and after the repair. | Decoding the manifest, which the checker must not import. |

No disk is erased or rolled back until the damage is repaired, and no fault tears uploads in a round that damages a record copy.

## The judge

One damaged pack used to excuse every repair and every lost range of every tenant for the rest of the run. More damage would have started that exemption earlier, so it now ends.

| Rule | Before | Now |
|-|-|-|
| Repairs and lost ranges after damage to data | Not checked again | Checked again from the first status after the tenant's next acknowledged `verify` |
| An unanswered `verify` explains a repair | At any time after damage to the manifest | Only if a copy of a mutable record was damaged since the previous acknowledged `verify` |
| A damaged archive copy | Never occurred | Explains one repair, and no lost range |
| A request fails and names a damaged record copy | Accepted | `restorable` |
| `verify` reports damage older than the previous `verify` | Accepted | `damage_report`, except for the first report of a stream index, because the tenant may have moved to that stream |
| Damage to a record copy excuses `log_retention` | Yes | No |
| A repair generation replaces a superseded one | Needed its own cause, which was wrong: a new owner lacks the snapshot's view | Needs its own move, change of owner, network fault between nodes or fault of the owner between the two generations. The first still needs a cause. |
| A `verify` that starts after a listing explains a repair in it | No | Only if it overlaps an earlier `verify` that reported nothing, whose stored findings it may have taken, and the damage precedes the listing. Each earlier `verify` explains one. |

The fixture histories cover each row. One that must fail is a `verify` that repairs a manifest copy, is repeated after a move, and answers `ok`.

## What it found

**A tenant stayed unavailable although no disk was lost.** It moved; the new owner committed txids 1626 to 1703; a pack with four of them was truncated; the owner was fenced. Its files were at txid 1614, because the move's last catch-up came from the backup and had no checkpoint. The log started at 1626 and could not continue them, so the node read everything from the backup and met the damage. Two of the first 12 dense runs failed `liveness` this way. Since a90b307, a move completes the target's files before the handoff, and every replay from the backup ends with a checkpoint.

## Deliberate bugs

Each was compiled with `go build -overlay` and run once for 75 s. "Dense" is a scratch build of the checker that runs only the added rounds.

| Bug | Earlier checker | Now |
|-|-|-|
| A failover claims a tenant whose backup is damaged | Passed | 6 `damage_report` (dense, data objects only) |
| An archive is read only from copy 0 | Damages no archive | 35 `restorable`, 59 `damage_report`, 5 `parent_link` (dense) |
| Verification never heals a name binding | Damages no binding | **Missed at first**; then 3 `damage_report` (dense) |
| Every `verify` repairs marked damage again | Its judge passes the dense run's history | **Missed at first**; then 22 `damage_report` (17 when dense) |

In both misses, nothing examined the tenant soon after its repair, and a move also heals a binding. A second `verify` and a generation listing now follow each repair.

## Mistakes in the checker

- No archive was damaged in the first 12 runs. `inspect` prints an array for one, and the manifest's keys lack the store's prefix. Four later runs damaged no stream index, after `inspect` began to print its state as a string. The driver took each of these for "no such object", and only a count by kind showed it. An unreadable manifest, binding or index now ends the check with an error, and so do 30 selected keys that do not exist.
- Verifying every tenant after each damaged record copy took 4 to 11 s on a busy machine, and probably added to the overload of seeds 101 to 104. A name binding, stream index or archive now has only its own tenant verified.

## Runs

Four clusters at a time had 16 cores of a shared machine. Dense runs lowered the minimums, and from seed 109 on the restore rate to 10.

| Schedule and seeds | Process and network faults | Damaged during them | Writes | Restores | Result |
|-|-|-|-|-|-|
| `check-long` for 2 min, 1 to 4 | 270 | 11 | 40,570 | 15,409 | Passed |
| Dense, 101 to 104 | 104 | 35 | 117,908 | 34,309 | All four **failed** `coverage`, with 21 to 28 of 30 faults at a load average of 125 |
| Dense, 105 to 108 | 126 | 37 | 38,680 | 12,428 | Seed 106 **failed** `liveness`: the bug above |
| Dense, 109 to 112 | 169 | 58 | 35,777 | 6,215 | Seed 110 **failed** `liveness`: the same |
| Dense, 113 to 120, after the fix | 395 | 137 | 78,021 | 14,541 | Passed |
| Dense, data objects only, 201 to 208 | 473 | 165 | 65,764 | 12,588 | Passed |
| `check-long`, 1 to 16, service at 2b7fcea | 1,205 | 60 | 175,861 | 68,001 | Passed |
| `check-long`, 17 to 32, at 5e4969d | 1,051 | 49 | 203,138 | 78,638 | Passed |

## Independent review

A reviewer who wrote neither the service nor the checker compared 5e4969d with bf06ae5.

| Change | Verdict | Reason and action |
|-|-|-|
| A repair replaces a superseded one | **Weaker**; tightened | The exemption is right, since a new owner must start another generation. But three invalid histories passed: one move excused any number of replacements; another node's store partition excused one; `--cluster` needed no fault. Each replacement now consumes one cause. |
| A later `verify` explains a listed repair | **Weaker**; tightened | Two invalid histories passed: the repair preceded the damage; one repeated `verify` explained two repairs. |
| Durations grew by a fifth, and the minimums did not | **Weaker** | The added rounds count towards the minimums, and a slow service has longer to reach them. In `check-long`, 308 of 2,256 faults started within 1 s of overlapping damage; without those, 22 of 32 seeds had fewer than the required 63. The default minimums grew in proportion, to 19 faults, 610 writes and 245 restores. Those in `make/check.mk` grew by the same factor. |
| The import test allows `adminapi` | As strict | Only indirectly, for the emulator's HTTP status codes. It imports only `chain` and `failure`, which were allowed, and has no format, capture or restore code. |
| The other rows of the judge's table | Stricter | Each ends an exemption or covers a new kind of damage. |
| Two more rounds, a second `verify`, two intact copies, the minimum of overlapping damage, errors for absent objects and duplicate node ids | Stricter | The earlier rounds keep their random stream. The two copies are read by the service's own `inspect`, which no earlier rule depends on. |
| Only its own tenant is verified after damage to a binding, index or archive | As strict | The four earlier kinds still have every tenant verified. |

The five invalid histories are fixtures now. Of 82 recorded histories, 61 pass the tightened judge, and the other 21 have the same violations as before.

Still lenient: a fault and the change of owner that it causes count as two causes; a fault on any link between nodes counts, because the history lacks the replica sets; and, as before, two concurrent reports of one damaged copy explain two repairs.

## Not covered

- Any fault excuses `log_retention`, so only the rounds with damage alone test P5 that way.
- The judge does not know which tenants a pack holds. A damaged pack excuses all of them until their next `verify`.
- The index of an abandoned stream may keep a damaged copy.
- Damage overlaps neither a store outage nor a killed emulator, and a round damages one object.
- A run does not fail for lack of an archive, because a tenant has none in its first generations.
