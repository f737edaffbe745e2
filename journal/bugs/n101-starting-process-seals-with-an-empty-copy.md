# n101. A process that was still starting sealed another's epoch with an empty copy

**Found by:** reading, and then an independent tester

**Symptom.** Two processes with one node id prepare the same epoch, and one opens it. The other could seal it at offset 0, without the acknowledged commits that no pack had yet.

**Cause.** Its prepared leader answered its own recovery as a verified copy, which is a quorum by itself.

**Fix.** A leader is verified only once its process has opened the epoch, so that recovery needs the members. A process that finds its epoch opened by another checks its node id again before it recovers, and exits if the id is in use.

Two smaller flaws of loading a log are fixed with it. A reader failed when another removed the same unused file, and an own log that had been reclaimed since a query was reported as damaged.

**Test.** `TestProcessThatHasNotOpenedAnEpochDoesNotSealItWithItsEmptyCopy` and `TestOwnLogThatWasReclaimedAfterAQueryIsEmptyAndNotDamaged` in `internal/log/replication`; `TestUnusedFileThatAnotherReaderRemovesIsNotDamage` in `internal/log/logfile`.
