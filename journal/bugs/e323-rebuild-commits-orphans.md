# e323. A table rebuild committed new orphans

**Found by.** An independent tester.

**Symptom.** Five kinds of transaction that dropped and recreated a parent table committed a child row without its parent.

**Cause.** The engine compared counts of orphans, by the dropped name, from the time of the drop, and only for keys with a unique index. It left other keys to SQLite's count of deferred violations, which refilling the parent decrements.

**Fix.** At the commit, `checkOrphans` (`sqlite/engine/orphans.go`) finds the orphans by a join, and matches each by its tables and key values against those of the committed state. It reads that state on a second connection, and only if it finds an orphan. It covers the keys of dropped parents, through renames, and the deferrable keys of every table that the transaction wrote. If it passes, SQLite's count is cleared, so a rebuild that supplies a missing parent now commits.

Checking every key was rejected, because a small migration would scan the whole database. The cost: the deferrable keys of written tables are scanned too, and the scan at the drop is gone. A rebuild that removes a column to which child rows refer is now refused.

**Test.** `TestRebuildCannotHideANewOrphan`, `TestRebuildWithoutNewOrphansCommits`, `TestInnerReleaseAfterARebuildKeepsKeysDeferred`.
