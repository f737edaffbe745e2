# e409. A reset ended the sharing of a fork with a long history

**Found by:** an independent tester

**Symptom.** A shared fork that had rewritten the same pages 32 times uploaded two whole snapshots after a reset.

**Cause.** The listing of changed pages gave up for its cost, and every error of the proof, a transient one too, started a generation.

**Fix.** The proof lists the pages at any cost. Damage leads to a repair, and any other error fails the call.

**Test.** `TestResetLeavesAForkWithALongHistoryShared` in `test/lifecycle`.
