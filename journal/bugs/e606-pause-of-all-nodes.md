# e606. After a pause of all nodes, timestamps select later commits

**Found by:** an independent tester.

**Symptom:** Three nodes were paused for 8 s with their clocks stopped. A fork to 4 s before a later DELETE was empty, and health blamed the store's clock.

**Cause:** The peers agreed with each other, which was taken to refute the store's forward step.

**Fix:** A store that is ahead always gives a provisional range (`boundPause`). A step of the store back to the nodes' time withdraws it; a slew of the nodes does not.

The cost: a real forward step of the store is the same observation. Timestamps near commits are refused until it is reverted, and for good if the owner restarts meanwhile. `TestClockStepOfAMachineWithANodeAndTheStoreMovesNoNode` required exact answers during such a step, which is this bug. It now requires no wrong answer during the step, and exact ones after it.

**Test:** `TestClockFaultNeverSelectsAnotherCommit/all_nodes_are_paused`, `TestSuspectedPauseIsRefutedOnlyByAStepOfTheStore`.
