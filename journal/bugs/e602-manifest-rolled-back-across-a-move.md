# e602. A manifest that is rolled back across a move loses commits

**Found by:** an independent tester.

**Symptom:** Both manifest copies were put back to a version from before a move. The former owner served its old state and reused txids, and nothing was listed as lost.

**Cause:** Only a running owner compared the manifest with anything. A detach entry precedes a handoff that may fail, so no other object showed that an ownership had ended.

**Fix:** Each change is also written to a **witness**, a third copy outside the tenant's prefix, before anyone acts on it (`store/catalog/witness.go`). Every read takes the later of the two, and every heal rewrites the copies from a later witness. So no operator is needed, and restores, forks and routes are covered like loads and claims. Manifests are ordered by ownership epoch, the writer's stream epoch and revision.

The data directory also records the version of each owned manifest. If the witness is rolled back too, that owner stops the tenant and keeps its files. A former owner does the same for up to 256 tenants that it has moved away, which costs two fsyncs after each move's pause.

| Option | Judgement |
|-|-|
| A create-only object for each ownership | It misses revocations, deletions, pins and compactions. |
| A witness with a hash of some fields | It can only stop the tenant. Each further field needs a rule for when it is written, and a rollback of a compaction needs a second mechanism. |
| A whole copy, written in the background | The stream drops compacted pieces before the witness has their segments. |
| **A whole copy, as the last step of each swap** | One rule, in one package. |

The key sorts before `tenants/`. A later one would, in a copy of a live bucket, reference segments that the copy lacks.

The cost, counted and not timed: a third serial PUT in each manifest change, so also in a move's pause, a claim and a fork; a third parallel GET in each read; and one more object for each tenant, which stays like its tombstone. The field `witnessed` is set only in format 3, and keeps an earlier release, which may restart revisions, from writing.

A rollback of the witness too went unnoticed while the last owner was down. So each ownership epoch also gets a create-only **marker**, written before the witness (`store/catalog/ownership.go`). It has no earlier version to return to. A node that is not attached to the tenant, and a restore whose stream is sealed or detached, look for the marker of the next epoch, and report damage if it exists. Reading every node's stream at each claim was rejected unbuilt, since it grows with the fleet; so was asking peers, which may be silent. Copying the marker into place was tried as a remedy, and fails once its packs are compacted. The cost: one serial PUT in each change of owner, one serial HEAD in such a claim or restore, and one object for each change of owner, which is never deleted.

[s50](s50-rollback-within-an-ownership.md) remains. A manifest that has lost both copies still stops its tenant, because such a loss rarely comes alone; the operator can copy the witness into place.

**Test:** `test/lifecycle/manifest_rollback_test.go`, and `unwitnessed_rollback_test.go`.
