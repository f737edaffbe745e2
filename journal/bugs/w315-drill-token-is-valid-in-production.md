# w315. A drill's token is valid in production

**Found by.** An independent tester.

**Symptom.** A token that a drill had issued wrote to the production tenant, whose audit log had no record of it.

**Cause.** A token named its tenant and epoch, which a recovery keeps, and no cluster.

**Fix.** A token names its cluster, and the cluster record lists all of its ancestors. A mirror's record carries the list. The ancestors of a copy without a record are unknown, so that cluster accepts every issuer but its own descendants, which share the root id in the token.

| Option | Verdict |
|-|-|
| Compare store epochs | A move raises production's epoch above the drill's. |
| Use `former_cluster_id` alone | Tokens would end at the second recovery. |
| A new key at each recovery | Needs a secret in the bucket, or a step by the operator. |

**Cost.** About 110 bytes in each token. A recovered cluster needs format 6. Earlier tokens name no cluster, and stay valid everywhere.

**Test.** `TestTokenIsValidInItsClusterAndInThoseRecoveredFromIt`.
