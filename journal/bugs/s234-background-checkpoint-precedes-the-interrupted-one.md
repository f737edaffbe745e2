# s234. A background checkpoint leaves a test none to interrupt

**Found by:** CI, in a failure of `TestReplacementTakesTxidWithoutChangesAndRejectsOtherPageSize`.

**Symptom:** In 11 of 3,000 runs, the checkpoint that the test interrupts succeeded.

**Cause:** The test was wrong. It disabled automatic checkpoints only after its commit, which had started one.

**Fix:** It disables them first. Its assertions are unchanged.

**Test:** The same test, which then passed 6,000 runs.
