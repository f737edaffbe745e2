# n703. An in-place restore failed after its own repair

**Found by:** an independent tester

**Symptom.** With a damaged segment and concurrent writers, an in-place restore or reset to an intact point failed with `object_missing` or `object_corrupt`. The tenant was unchanged (P4).

**Cause.** The proof of the undo point chose a position, found the damage, repaired the backup, and proved the same position again. The repair's snapshot was taken at a later commit, so that position stayed lost.

**Fix.** The proof is repeated once at the latest position. That costs one more read of the database from the store, only after damage.

**Test.** `TestInPlaceRestoreSucceedsIfACommitPrecedesItsRepair`.
