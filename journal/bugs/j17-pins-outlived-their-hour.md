# j17. Pins outlived their hour

**Found by:** the simulation

**Symptom.** Shared objects stayed for hours after the last fork of a chain had gone, or for a day after a reverted step of the clocks.

**Cause.** Each level of a chain waited for its own hourly check. After a step back, the recorded times of pins, garbage and jobs were in the future, which also stopped compaction.

**Fix.** A fork that releases the last objects that read its source asks that source to check its pins. Timers count monotonic time, or restart from the present.

**Test.** `TestPinsOfAChainAreReleasedWithinAnHourOfItsLastFork`, `TestChainOfForksIsReleasedOnTimeAfterASharedStep` and `TestBackgroundJobsContinueAfterAStepIsReverted` in `test/lifecycle`.
