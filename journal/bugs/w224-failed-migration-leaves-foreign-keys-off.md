# w224. A failed migration leaves foreign keys off

**Found by.** An independent tester.

**Symptom.** After `BEGIN`, `PRAGMA foreign_keys=OFF`, an abort and `ROLLBACK`, the session skipped cascades and committed orphans.

**Cause.** The `OFF` became a setting of the session, and the aborted transaction refused the `ON` of the cleanup.

**Fix.** A transaction records that it turned enforcement off. Its rollback, its timeout and the state from which a lost stream continues all turn it on again. It costs nothing.

**Test.** `TestRollbackRestoresForeignKeyEnforcement`, `TestAbortedMigrationLeavesForeignKeysEnforced`, `TestStateAfterALostTransactionHasForeignKeysEnforced`.
