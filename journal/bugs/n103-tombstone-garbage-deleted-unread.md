# n103. A tombstone's garbage was deleted without a read

**Found by:** an independent tester

**Symptom.** A held snapshot was damaged within `gc_grace` of its source's expiry. The earlier generation, the last path to a live fork, was deleted.

**Cause.** The collector read nothing for a tombstone, and never read `held`. The inputs of a merge whose output was held went the same way.

**Fix.** It reads the held snapshots as in [e610](e610-pin-release-dropped-a-path.md), and the held segments that replaced the garbage. A damaged held segment is rewritten from the inputs of its merge, its parity or the owner's log. A scrub that finds a damaged held snapshot holds the path to its base at once.

**Test.** `TestCollectorKeepsThePathToAHeldSnapshotThatIsDamagedAfterItsExpiry`, `TestCollectorRepairsAHeldSegmentFromTheInputsOfItsMerge` and `TestScrubOfATombstoneBypassesADamagedHeldSnapshotThroughItsGarbage` in `internal/backup`.
