# c1. A fence let a replica discard its sealed log

**Found by:** a review of the structure. No end-to-end loss was attempted.

**Symptom.** If a tenant's manifest was lost and then fenced, a replica took all its commits for compacted, also for a drain. The manifest can be put back, and its packs then have no second copy.

**Cause.** `IsExpired` was true for a fence, and the replica had its own copy of the collector's rule.

**Fix.** Both use `catalog.ReadCompactedTxid`, on a [verified manifest](../verified-manifest-read.md).

**Test.** `TestFenceLetsNoReplicaDiscardItsLog`. Both of its cases failed before the fix.
