# v18. A fast slew during an outage passed for a step of the store

**Found by:** an independent tester.

**Symptom:** If the nodes' clocks ran over 10% fast during a store outage, a timestamp silently selected another commit (P3, C16).

**Cause:** [The earlier fix](n2332-drift-during-an-outage.md) assumed a highest rate of slewing.

**Fix:** The store has stepped back only if its time is lower than at the previous reading, which no rate of a node's clock can cause.

**Cost:** A real step back of the store that is smaller than the time between two readings makes timestamps uncertain. `TestDriftDuringAnOutageIsNoStepOfTheStore` had required the opposite for 4 s in 10 s, which is this bug.

**Test:** `TestNodesThatRunFastAtAnyRateDuringAnOutageRecordUncertainTimes`.
