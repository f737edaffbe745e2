# s6. The expiry of a sparse tenant was logged as a failed hydration

**Found by.** Continuous integration.

**Symptom.** `TestExpiryOfASparseTenantEndsItsHydrationWithoutADamageReport` failed in 1 of 30 runs.

**Cause.** A hydration attempt read the tombstone from the store before the owner's write of it had ended, so the owner still took the hydration for needed.

**Fix.** An attempt that meets the tombstone is no failure. It is still repeated, since the write may not take effect. No cost.

**Test.** `TestHydrationThatReadsATombstoneBeforeItsCommitLogsNoFailure` delays that write.
