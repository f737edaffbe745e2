# Review of the tenant lifecycle

The review read `control/lifecycle`, `control/tenant` and `store/catalog`, and compared them with the released code. Each finding below was first reproduced in `test/lifecycle`.

| Finding | Fix |
|-|-|
| A claim, and the undeletion of a tenant that had moved back, replayed the backup onto files that were the only copy of a lost point. Only a move checked. | The replay itself reads the files' state back. It does so only at or below the owner's first txid, so a restart whose log lacks a few commits reads nothing more. |
| A former owner read back only the end of its log. If a later snapshot served that read, it deleted older files that no backup had. The simulation found this too. | It also reads the files' state if a generation starts between the two, and so does a replay after a return. |
| A drain succeeded while the disk held such a file. | It moves every tenant, then fails and names the file. |
| An interrupted removal of an unfinished creation deleted the marker before the database. The rest stayed for ever and failed every drain. | The database is removed first, durably. |
| An offer that kept failing read the backup and uploaded a segment 67 times in 30 minutes. | Its own backoff, up to 30 minutes. |
| The offer of a deleted tenant's only copy failed for ever if the log ended with a void record, which the move took for a later attachment. | The move drops void records of a deleted tenant too. |
| A recovered creation took the name from a later, deleted tenant, whose backup was then unreachable by name. | A tenant without a transaction leaves the name to a later one. |
| A creation that the released version left unfinished, and that the client had repeated, stayed as a displaced tenant for ever. | It is deleted if it has no data of its own. |
| The released version crashes in an undeletion, a new node claims the tenant, and a delayed creation takes the name: two tenants. | A claim of a detached tenant rewrites the binding. |

The two last tests imitate the released version by removing the newer fields from a manifest. They do not run its binary.

Checked and found sound: the exhaustive test's observer reads no state and finds its planted mistakes; an idle tenant has no goroutine; the three tests that the rewrite changed are as strict as before.

Recording a new tenant's name after the reply would save one manifest swap. It was rejected: after a crash, an acknowledged fork would look unfinished, and is deleted if its source's name has been reused.

## What remains

- A replay, and setting aside a file with commits of an accepted loss, are decided in handlers and not by `lifecycle.Step`.
- A node applies its own log to its files without keeping the checkpointed state, as the owner's checkpoints do, if that log reaches the head or its end is lost too.
- The backup is not repaired from a file that holds a lost point below the head. Nothing removes `salvaged/`.
- An import that the released version left unfinished, and that the client repeated, stays displaced and does not expire.
- If the claimer is the released version, or crashes between its claim and the binding, the last race above remains until the upgrade is complete.
