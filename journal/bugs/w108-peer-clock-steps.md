# w108. Steps of the other nodes made times uncertain

**Found by:** an independent tester.

**Symptom:** The clocks of both other nodes stepped and returned. The timestamps of that period gave `timestamp_uncertain` for good (C16).

**Cause:** Peers that all contradict a node were plausible, because the store may share that node's machine. It did not matter that the node had seen them step.

**Fix:** If every recent peer has left the node's time in one step, only a pause of this machine could make them right. So a step back is ignored, and a step forward is uncertain until a peer steps back, as for the store.

**Cost:** None.

**Test:** `TestStepOfEveryPeerLeavesNoTimestampUncertainAfterItsReturn`.
