# w403. One tenant outruns its compaction

**Found by:** an independent tester.

**Symptom:** At 24 MB/s of commits, the log grew to 75% of its limit, and 20 to 25% of the writes were acknowledged. The store was healthy and the cores were idle.

**Cause:** A tenant has one compaction job. It reads, uploads, reads back and commits one batch after the other, at 5 to 11 MB/s.

**Open:** The uploads of later batches must overlap the first, and be committed in order. Their lineage and the handling of damage depend on that order.

**Test:** `TestBatchesOfOneTenantAreCompactedConcurrently` counts the uploads in flight.
