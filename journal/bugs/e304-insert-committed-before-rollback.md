# e304. An INSERT inside BEGIN committed

**Found by.** An independent tester.

**Symptom.** After a failed ALTER TABLE during an outage, BEGIN, INSERT and ROLLBACK left the row.

**Cause.** The failed read of [e302](e302-refused-insert-applied.md) makes SQLite roll back while it compiles. The INSERT then ran in autocommit mode, and taking the write lock cleared the record of the I/O error.

**Fix.** `checkRunnable` refuses to start a statement after a failed read, or if SQLite has lost the session's transaction. The commit checks a flag that lasts for the whole statement. That also covers `DROP COLUMN`, which reloads the schema before it rewrites the rows.

**Test.** `TestFailedReloadOfStatisticsCommitsNothing`.
