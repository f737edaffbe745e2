# e607. With node clocks ahead, a timestamp omits an acknowledged commit

**Found by:** an independent tester.

**Symptom:** The nodes were 20 s ahead of the store, and uploads stalled. A restore to 1 s after an acknowledged commit returned the one before it.

**Cause:** The candidates ended at the last published commit, although a commit with a time above the closed time could really precede the timestamp.

**Fix:** Such a timestamp is refused. The owner gives its last acknowledged commit as `to_txid`. Without an owner no bound exists, so the command fails with `not_backed_up` and names the known candidates in its message. Omitting `to_txid` was tried first, and broke a client that reads it.

A tenant's record gets a range only with a commit, so the bug remained for a tenant that had been idle for 30 s. Each node therefore has a record of its own, which a reader consults if its answer is the last published commit. Writing every idle tenant's record instead would take a write for each of them every 30 s.

The cost: one more round trip for such a timestamp. While a clock may be ahead by some time, timestamps that recent are refused for idle tenants too. That includes the period of a suspension, for as long again as it lasted.

**Test:** `TestUnpublishedCommitIsACandidateWhileTheClocksAreAhead`.
