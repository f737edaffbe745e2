# e412. The manifest of an expired source was never healed

**Found by:** an independent tester

**Symptom.** A tombstone lost one copy of its manifest, and much later the other. Its owner ran throughout. Its live shared forks lost their base.

**Cause.** A tombstone has no audit of its records, and the audit of held objects used the manifest in memory.

**Fix.** That audit reloads a tombstone's manifest, which heals one copy and recreates two. Cost: one read of the manifest an hour for each pinned tombstone.

**Test.** `TestTombstoneThatHoldsObjectsHealsItsManifest` in `test/lifecycle`.
