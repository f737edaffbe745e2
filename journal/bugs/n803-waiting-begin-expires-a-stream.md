# n803. A move expired a stream whose BEGIN was waiting

**Found by:** an independent tester.

**Symptom:** `BEGIN IMMEDIATE` waited for the write lock and failed with `unavailable` during a move. A third of such streams then gave `STREAM_EXPIRED` to every read and `BEGIN`, although they held no state (K7).

**Cause:** A failed `BEGIN` refuses writes for the rest of its request. If the database closed the session in that time, it counted as state that was lost.

**Fix:** Only state that outlasts the request counts as lost. No cost.

**Test:** `TestSessionStaysPortableIfItsDatabaseClosesAfterAFailedBegin` in `internal/sqlite/engine`.
