# e610. Releasing one pin deleted the last path to another fork

**Found by:** an independent tester

**Symptom.** Two shared forks pinned consecutive expired generations, and the newer snapshot was damaged. When the older fork expired, its generation was deleted, and the live fork failed.

**Cause.** The removal of a pin released held objects without a read, and the collector read only the source's own oldest snapshot.

**Fix.** `retention/held.go` reads each held snapshot that loses the other path to its base: before the pin is removed, and again before the garbage is deleted. A damaged one becomes `superseded`, and its path stays in `held` or returns from the garbage. A source also keeps the pin of an expired fork until it has read the base that this fork holds for its own forks. Reading all held snapshots at each release was rejected for its cost.

**Test.** `TestPinRemovalKeepsThePathToADamagedHeldSnapshot`, `TestPinRemovalRepairsTheOldestSnapshotFromHeldObjects` and `TestSourceKeepsThePinOfAForkWhoseHeldBaseIsDamaged` in `internal/backup`.
