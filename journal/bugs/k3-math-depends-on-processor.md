# k3. Math functions depended on the processor

**Found by:** an independent tester.

**Symptom:** After a restart without fused multiply-add, an index on `exp(x)` missed a tenth of its rows.

**Cause:** Go's `math` has other last digits on other processors.

**Fix:** [Correctly rounded functions, and a migration](../math-functions.md). A state from before that migration [checks its indexes](../math-functions.md#a-state-before-its-migration), and does without them if they disagree.

**Test:** `TestLegacyIndexIsMigratedAfterTheFirstCommit`, `TestUnmigratedIndexOfAnotherProcessorFindsItsRows`, `TestWriteRebuildsAnIndexOfAnotherProcessor`.
