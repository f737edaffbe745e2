# n2152. After a pause, a time before a fork selected its base

**Found by.** An independent tester.

**Symptom.** All machines paused for 8 s with their clocks. A `DELETE` and a fork followed. A timestamp 4 s before both gave `timestamp_uncertain` on the source, but selected the `DELETE` on the fork. On a new tenant it selected the empty database (P3, C16).

**Cause.** The resolution moved only commits by the recorded ranges. It never asked whether the creation itself may follow the timestamp.

**Fix.** A timestamp that may precede the creation gives `timestamp_uncertain`. The cost is that refusal for as long after a creation as the clocks differed.

**Test.** `TestTimestampThatMayPrecedeTheCreationOfAnIdleTenantIsUncertain`. The random model of `TestTimestampIsExactOrNamesEveryTxidThatTrueTimeAllows` passes without the fix, because its first commit follows the creation at once.
