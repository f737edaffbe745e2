# j11. A write runs twice once both nodes have forgotten its baton

**Found by:** reading.

**Symptom:** After 8,192 later batons, a duplicate of a write that had not committed yet was accepted.

**Cause:** Only a bounded cache recorded the first delivery, and the database was still unchanged.

**Fix:** The batons of running writes are in a set that evicts nothing. [e310](e310-baton-accepted-twice.md) covers a duplicate of a finished write.

**Test:** `TestDuplicateOfARunningWriteIsRefusedAfterEviction` in `internal/server/hrana`.
