# n1903. An idle stream's write failed after a restore and a move

**Found by:** an independent tester.

**Symptom:** A stream idled through an in-place restore and a move, in either order. Its first write got `outcome_unknown`, although every node was up (K7).

**Cause:** The owner that committed the txid after a baton's must prove that it did not accept the baton. Only commits by streams counted, so no owner answered for the txid of a restore.

**Fix:** A restore or reset counts as a commit of its period of ownership. It has no cost beyond that entry.

**Test:** `TestIdleStreamWritesAfterARestoreAndMoves` in `test/lifecycle`.
