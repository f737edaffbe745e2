# t242. A rollback between two torn writes destroys a record

**Found by:** simulation seed 730473 of `76b69e55`, one of about 2,700 new seeds.

**Symptom:** A restarted node stayed unready, because both copies of its stream's index were corrupt. The error named `node accept-loss`.

**Cause:** The store truncated every write of that index and reported success, and two recoveries each had a write in flight, to different copies. Their ETag conditions exclude each other. A rollback of both copies restored the older ETags, so both writes were applied, and both were torn.

**Open:** A conditional write cannot notice that its ETag has returned. Closing it needs a third object for a stream's index, as manifests have.

**Test:** `TestRollbackBetweenTwoTornWritesLeavesAValidCopy` in `store/register`, expected to fail.
