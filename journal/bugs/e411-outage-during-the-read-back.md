# e411. `compact` gave `internal` in a store outage

**Found by.** An independent tester.

**Symptom.** An outage that met the read-back of a new segment was reported as `internal`.

**Cause.** The error's code was dropped so that damage of an unreferenced object would not count as the backup's. That dropped every other code too.

**Fix.** Only a damage code is hidden. No cost.

**Test.** `TestOutageDuringTheReadBackKeepsItsCode`.
