# n2331. Repeated restores blocked a deletion or move

**Found by:** an independent tester

**Symptom.** An owner token repeated an in-place restore on one connection. Five deletions in a row by the administrator gave `conflict`, as did some moves and drains (P12, O9). With writes instead of restores, each succeeded at once.

**Cause.** A running restore refuses a deletion or move, and the next restore starts a round trip after it.

**Fix.** A deletion or move refuses new restores, and waits for the running one for 20 s beyond that one's lock timeout, so 50 s by default. It then gives `conflict` as before. Cost: that wait, also in a drain or rebalancing.

**Test.** `TestRepeatedRestoresBlockNoMoveOrDeletion` in `test/lifecycle`.
