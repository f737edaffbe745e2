# j8. A node reported local damage without a disk fault

**Found by.** The simulation, in seed 8224.

**Symptom.** A stopping node logged its own log as damaged.

**Cause.** An index rollback made it recover an earlier epoch. It still had that log cached, although the files had been reclaimed.

**Fix.** The node loads the log again if its directory is gone; see [n101](n101-starting-process-seals-with-an-empty-copy.md). No cost. The seed's schedule has shifted, so it no longer shows the fault either way.

**Test.** `TestOwnLogThatWasReclaimedAfterAQueryIsEmptyAndNotDamaged`.
