# s100. An omitted commit waits for a heartbeat

**Found by.** The simulation, in seed 180, during the fix of [e609](e609-lost-time-record-reads-as-absent.md).

**Symptom.** During a clock fault, a tenant's ranges took over 0.5 s to store. On an otherwise idle node, its commit was published up to 5 s after them (P9).

**Cause.** Only the next cut ends the omission of a tenant, and nothing made one due.

**Fix.** While packs omit a tenant, a cut is due in each pack interval. One without an event sends no additional pack.

**Test.** `TestOmittedCommitIsPublishedWithoutAHeartbeat`.
