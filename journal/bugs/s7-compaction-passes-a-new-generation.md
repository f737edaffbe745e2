# s7. A compaction failed with "invalid manifest" beside a new generation

**Found by.** The fault campaign on a starved machine.

**Symptom.** A tail compaction failed because its segment ended after the base of the next generation. The manifest's validation refused the change, so nothing was stored.

**Cause.** The generation appeared after the batch was planned, and that was not recognised as an outdated plan.

**Fix.** It is, so the batch is planned again at once. No cost.

**Test.** `TestSegmentThatPassesTheBaseOfALaterGenerationIsStale`.
