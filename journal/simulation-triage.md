# The last failing seeds, and the reviews' open findings

Three of 7,200 seeds failed at 6b927cd. Each was diagnosed from its trace.

| Seed | Cause | Change |
|-|-|-|
| 126449, `last_copy_database` | A former owner read back only the end of its log, which a newer snapshot served, and deleted older files. | None: 1622ea1 reads those files back too. |
| 121799, `drained_node_has_tenant` | The node had lost its disk, and no node had accepted a tenant of its abandoned stream. A drain looked only at what the node held. | The drain gives such tenants owners, or fails. |
| 123131, `parent_link` | The rule was wrong. An accepted loss retired the base of a pending generation, so the next one rightly named an earlier parent. | The rule expects the generation that holds the parent's txid. It now checks that txid too, and that every skipped generation is superseded. |

Nine of 20,000 seeds failed at b3c87b1. These four had one kind of cause: a node read back only the latest state, and then deleted an older one.

| Seed | What was deleted | Change |
|-|-|-|
| 10236 | Records that an accepted loss had retired | See the third finding below. |
| 11045 | Records of a rolled-back log that neither the damaged segment nor the emptied seal could confirm | They are copied to `salvaged/`. |
| 7137 | The rolled-back files of a deleted tenant, on a full disk | An eviction reads their state back too, and sets them aside if the backup lacks it. |
| 17062 | The view of a generation whose commit a crash had prevented | Likewise, unless the files or a committed snapshot have its state. |

## Open findings of the reviews

| Finding | Fix | Rejected |
|-|-|-|
| With the horizon inside a lost range, `restorable` had a time that fails. | The txids before that range are left out. They still restore by txid. | Resolving the horizon's time to its txid: that txid is only a lower bound after damage, so the answer could be wrong. |
| Damage to a tenant's first entry of an epoch dropped its earlier records. | The entry is written twice. | Inferring it from consecutive txids: another owner may have reused the txids of void records. |
| A returning owner dropped the records of a lost pack that an accepted loss had retired. | It copies them to `salvaged/`. | Quarantining the whole log: only the manifest says which records are retired. |
| The first release may finish an interrupted fork without its pin. | Every load of a fork without a snapshot pins again, in the background. | Treating it as unfinished: a served fork would be deleted once its source's name is reused. |
| Nothing reported `salvaged/`. | The quarantine's health problem, metric and alert count it. | |

## An audit of local deletions

Instead of waiting for further seeds, each delete and overwrite of local files was compared with the last-copy rule. The files hold a checkpoint and any number of snapshot views. Each row with a test name failed before its fix.

| Finding | Fix | Test |
|-|-|-|
| A former owner's cleanup, an eviction and a replacement removed views unread. | All call `removeViews`, as a load does. | `TestFormerOwnerSetsAsideAView…`, `TestReplacementSetsAsideAView…` |
| A failed generation removed its view although a checkpoint had passed it. | A background task reads its state back first. | `TestFailedGenerationSetsAsideAView…` |
| A replay dropped a lost checkpoint if the log reached the head, or if the owner's own files were rolled back. | The checkpoint is read back whenever a generation starts above it. An owner checkpoints before each generation, so a normal restart pays nothing. | `TestReplayToTheHead…`, `TestOwnerSetsAsideRolledBack…` |
| A former owner's proof could skip its checkpoint through merged pages, if the log did not continue the files. | That checkpoint is read back too. | None |
| The oracle did not count a salvaged view, so seed 17062 would have failed again. | It does after a disk action, if the file has the view's checksum. | `TestSalvagedFileReplacesAView…` |
| The end time of a range before a lost pack did not restore, and neither did a fork's creation time. | A time before the recorded start of a lost range selects the commit before it. | `TestTimesOfTheRangeBeforeALostPackRestore` |

Reading back the checkpoint before every replay was rejected: it costs a restore of each database at each restart. A wrong guess: only forks were thought to list a failing time, but the test's control case failed too. Resolving a commit's own time to that commit was tried first. The format allows equal times, and four tests refused it.

In a later campaign, seed 22024 decided that a checkpoint needed no proof from a manifest that was older than the snapshot which the proof of the latest state had used. The manifest is now read again. In seed 28466 a move brought a tenant back before the offered log was committed, and the owner released the records of a skipped range. It now fills the range first.

Seed 222307 (`tenant_unprotected`) flipped page 1 of a database file while memory held a later version. Two verifications passed, since they hashed the live state. After a crash the log could not be replayed on that page, and the only snapshot was damaged too. A verification now checkpoints first. Hashing the checkpointed state instead would find the damage, but would then rebuild from the backup what memory still has.

## What remains

- The two attach entries are adjacent, so a lost sector takes both. The records are then read from the store, as before.

## Review of the loosened rules

A status no longer proves that its txid was the latest, which is right. But the last-copy oracle then dated a txid that only a status had shown to the start of the run, and with a short retention never protected it. It now uses the last time at which an earlier txid was the latest.

## A proof that meets an expiry

Three of 20,000 seeds answered SQL with `point_expired`. The files had been rolled back, and the node was reading their old state from the store before replacing them. That state expired during the read, and the error reached the client. The fix for rolled-back files had made this path common. The proof now starts again from the manifest. Taking `point_expired` itself as proof would be simpler, but a fork's expired source could give that code too.
