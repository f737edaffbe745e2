# n1816. After a fence, a node misses the rest of a bucket's deletion

**Found by:** an independent tester, as a way around the fix of [n1505](n1505-fenced-owner-of-an-emptied-bucket.md).

**Symptom:** A deletion in key order removed the index of a paused owner, and its tenants' objects 5 s after it had resumed. `sync` then reported tenants as protected that did not restore (B6, O15).

**Cause:** Only an epoch that lost its own index repeated its audits. The one after a rewritten index audited each tenant once, before the deletion reached it.

**Fix:** An epoch that starts within 10 minutes of a loss repeats them too. The cost is those audits.

**Test:** `TestDeletionReachesATenantAfterItsFencedOwnerHasRewrittenTheIndex` in `test/lifecycle`.
