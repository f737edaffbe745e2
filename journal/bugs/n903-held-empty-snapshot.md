# n903. A held empty snapshot was not regenerated

**Found by:** an independent tester

**Symptom.** The first generation of a created tenant had expired, and was held for a shared fork. Its empty snapshot was lost, and with it every point and the live database of the fork (C12, P10).

**Cause.** Only the oldest retained snapshot was regenerated from its checksum.

**Fix.** The repair of held objects regenerates it too, also for a tombstone.

**Test.** `TestHeldEmptySnapshotIsRegenerated` in `test/lifecycle`.
