# n1794. A damaged local page gave `internal` and a path

**Found by:** an independent tester, from another tester's lead.

**Symptom.** An export that met a damaged page in its first megabyte answered `internal` with the path of the node's file, although a repetition succeeded (C8, O3). In a test, so did an in-place restore.

**Cause.** The error of the page store has no code.

**Fix.** These calls answer `unavailable`, as SQL does, and the path goes to the node's log. No cost.

**Test.** `TestCallThatMeetsADamagedLocalPageCanBeRepeated` in `test/lifecycle`.
