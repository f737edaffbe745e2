# t240. A purge waits for a pack that was released in the future

**Found by:** seed 1065 of the simulation.

**Symptom:** The purge fails with `outcome_unknown`, and names a pack whose tenants are all compacted.

**Cause:** A pack's grace period starts at the recorded time of its release, which a clock that was ahead put in the future. The purge only shortens the period.

**Fix:** A purge moves such a release to the present, in its own stream and in an abandoned one. The ordinary collector does not: a clock that is behind would then shorten every grace period.

**Test:** `TestPurgeErasesAPackThatWasCompactedWhileEveryClockWasAhead` and `TestPurgeErasesAnAbandonedStreamsPackThatWasCompactedWhileEveryClockWasAhead`.
