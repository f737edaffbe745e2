# n1703. A deletion did not free a completely full disk

**Found by:** an independent tester.

**Symptom.** Another program filled the disk of a node. The largest tenant was deleted, but its files stayed, and the other tenants kept getting `backlog_full` (L1, L2).

**Cause.** The files were retired only after the release of the log, which needs a checkpoint, which needs disk space.

**Fix.** It suffices that verified segments cover the log. If the checkpoint finds no space, the database is closed without one. The latest state is still restored from the store first, and the retired files are proved as before. No cost.

**Test.** `TestDeletionFreesADiskThatIsTooFullForACheckpoint` in `test/lifecycle`.
