# e618. A proof passed through an ancestor that nothing pins

**Found by:** an independent tester, and the simulation

**Symptom.** A permanent fork lost its snapshot. Its shared fork still restored through the root, so a former owner deleted the shared fork's files. The root expired, and the fork lost its pages.

**Cause.** The proofs checked only the first link of the chain.

**Fix.** With `RequirePins`, the planner follows a link only if the source has the pin and the fork's manifest keeps it. Every proof and the scheduled samples set it, so the files stay and repair the fork. A check after the restore was rejected: a page read has no list of keys, and keys do not show links. A fork's repair first has every ancestor compact its tail, and a hydration reports damage to every ancestor.

**Test.** `TestPathThroughAnUnpinnedAncestorIsNoProof` in `internal/backup`, which also covers the fork's own unpinned source, and `TestForkLosesNoPointThatTheLogOfAnAncestorHas` in `test/lifecycle`.
