# w314. A move leaves the last audit records in the retired bucket

**Found by:** an independent tester.

**Symptom:** With listings 10 s stale, the new cluster lacked the last audit and usage records.

**Cause:** Only a listing finds them. And with that fixed, 2 of 34 were still missing: a node uploaded its spool to the frozen bucket after the last copy.

**Fix:** The move waits until a listing shows a probe that follows the nodes' stop. A node that has seen the freeze keeps its records in its spool, also those of an upload that was in flight, and stores them in the new bucket.

**Cost:** The pause grows by the lag of the listings. A lag above `--stop-timeout`, at least 30 s, undoes the move.

**Tests:** `TestMoveWaitsUntilListingsShowTheLastRecords`, `TestRecordsThatFollowTheFreezeOfAMoveReachTheNewBucket`.
