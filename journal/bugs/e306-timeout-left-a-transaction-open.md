# e306. A timed-out DROP TABLE left its transaction open

**Found by.** An independent tester.

**Symptom.** The statements before and after a `DROP TABLE` that got `SQLITE_INTERRUPT` committed without it.

**Cause.** Only a timeout inside the statement's own execution rolled back. This one hit the engine's count of orphans.

**Fix.** `settleStatement` ([e302](e302-refused-insert-applied.md)) rolls back after the interruption of anything but a read, at any stage. That includes `ROLLBACK TO`, whose changes would otherwise commit.

**Test.** `TestInterruptionBeforeAWriteStartsRollsItsTransactionBack`.
