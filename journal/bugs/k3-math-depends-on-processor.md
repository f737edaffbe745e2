# k3. Math functions depended on the processor

**Found by:** an independent tester.

**Symptom:** After a restart without fused multiply-add, an index on `exp(x)` missed a tenth of its rows.

**Cause:** Go's `math` has other last digits on other processors.

**Fix:** [Correctly rounded functions, and a migration](../math-functions.md). Open for a state from before that migration: it cannot be reindexed, and nothing records which processor built its index.

**Test:** `TestLegacyIndexIsMigratedAfterTheFirstCommit`. `TestUnmigratedIndexOfAnotherProcessorFindsItsRows` is expected to fail.
