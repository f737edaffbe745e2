# e622. A dropped table kept its deferred violations

**Found by.** Reading, and shown by an independent tester.

**Symptom.** A transaction violated a table's deferred key to itself and dropped the table. Its COMMIT failed.

**Cause.** A parent is dropped without enforcement, which leaves SQLite's count of violations as it is.

**Fix.** The check of [e323](e323-rebuild-commits-orphans.md) replaces that count. Enforcing the drop instead would run the table's own actions, such as `RESTRICT`.

**Test.** `TestRebuildWithoutNewOrphansCommits/self-reference`.
