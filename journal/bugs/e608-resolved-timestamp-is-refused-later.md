# e608. A timestamp that resolved is refused after a later clock fault

**Found by:** an independent tester.

**Symptom:** The store's clock was 60 s behind while the owner restarted and committed. An earlier timestamp, which had resolved, was refused from then on.

**Cause:** The new process did not know that the clocks had agreed before, so its commits could move back by the whole offset.

**Fix:** The data directory keeps the last time on which the clocks agreed. When the store steps back to the node's time, the range gets that time as `since`, and affects no earlier timestamp.

`TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead` had been changed to accept an answer that later became a refusal. Its first form required the answer to stay, but the next commit really precedes that future time, so the answer would be wrong. The time is now refused from the start, and the test requires that no answer changes.

**Still open:** While the clocks disagree the timestamp is refused, and it stays so if the nodes' clocks are the ones that step. Applying `since` at once is unsound. The same readings result if all clocks were ahead and only the store's has been corrected. The later commits then really precede the timestamp, so its first answer was premature, and no rule keeps it both true and permanent.

**Test:** `TestResolvedTimestampIsExactOnceTheStoreClockIsCorrected`. `TestResolvedTimestampIsExactWhileTheStoreClockIsWrong` is expected to fail.
