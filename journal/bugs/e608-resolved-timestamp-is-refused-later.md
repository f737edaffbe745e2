# e608. A timestamp that resolved is refused after a later clock fault

**Found by:** an independent tester.

**Symptom:** The store's clock was 60 s behind while the owner restarted and committed. An earlier timestamp, which had resolved, was refused from then on.

**Cause:** The new process did not know that the clocks had agreed before, so its commits could move back by the whole offset.

**Fix:** The data directory keeps the last time on which the clocks agreed. Every range of later commits gets that time as `since`, and affects no earlier timestamp. That holds whether the store's clock or the nodes' are wrong, in either direction. The time is dropped if the machine and the store are both earlier, or two peers against the machine.

The first fix applied `since` only once the store had stepped back, because the same readings result if all clocks were ahead and only the store's has been corrected. But in that run the timestamps before `since` have been answered already, and no range covers the commits that falsify them ([j9](j9-silent-clock-errors.md)). A running node also takes such a step of the store to be wrong. The cost: in that run, those answers are withdrawn only once the machine's clock is corrected too.

`TestBackupTimeResolvesAfterAnOwnerWhoseClockWasAhead` had been changed to accept an answer that later became a refusal. Its first form required the answer to stay, but the next commit really precedes that future time, so the answer would be wrong. The time is now refused from the start, and the test requires that no answer changes.

**What no fix can cover:** a time after the node's last confirmation, such as one in its downtime. A downtime of 60 s with the store 60 s behind equals no downtime with the nodes 60 s ahead, and the right answers differ. Such a time is ambiguous, and C16 requires its refusal.

**Test:** `TestResolvedTimestampStaysExactAcrossARestartWithAWrongClock`, `TestResolvedTimestampIsExactWhileTheStoreClockIsWrong`, `TestConfirmationEndsOnceTheMachineAndTheStoreAreEarlier`.
