# s192. A test starts its outage before the source knows that the move is committed

**Found by:** a developer, in one failure of `TestTargetServesACommittedMoveWithoutTheStore`.

**Symptom:** Writes failed with "is being moved or deleted" during the outage.

**Cause:** The test was wrong. It started the outage after any node's PUT of the witness, whatever its status. If another node's heal wrote the witness first, the source could not read it back. That is known issue e104, which has its own tests, and not a committed move.

**Fix:** The outage starts just before the source receives the response that confirms the witness: that of its PUT, as before, or that of its read-back. The assertions are unchanged.

**Test:** The same test. Its new case, "every node after a concurrent heal", fails if the outage starts at the refused PUT.
