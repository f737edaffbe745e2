# n1893. A node's own time record is not repaired

**Found by:** an independent tester.

**Symptom:** The store corrupted the three objects of a node's time record. From then on, a timestamp after the last commit of any tenant of that node failed with `object_corrupt`, also for a new tenant (P3, P8).

**Cause:** Only tenants' records had an audit.

**Fix:** A node audits its record a minute after its start, and then every minute if the record or the process has ranges. It recreates a destroyed record or fallback from its own ranges, which suffice because its earlier logs are sealed. The cost: five GETs for each audit.

A tenant's fallback without a valid copy is still not rewritten. It may have held the only copy of a range, so timestamps fail with its key.

**Test:** `TestNodeRewritesItsDestroyedTimeRecord`.
