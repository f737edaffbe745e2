# j16. A standby whose hydration stalls is not replaced

**Found by:** reading.

**Symptom:** The tenant kept a standby that never got its pages.

**Cause:** The owner took every answer as a sign of health.

**Fix:** The answer has the number of absent pages. The owner selects another standby once that has not changed for 10 minutes while its own store worked. The cost: a standby that waits that long behind other hydrations is replaced too.

**Test:** `TestStandbyWhoseHydrationStallsIsReplaced` in `test/lifecycle`.
