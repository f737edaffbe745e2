# n201. A refused INSERT committed after `defer_foreign_keys`

**Found by.** An independent tester.

**Symptom.** An INSERT that had once run under that pragma later failed with `SQLITE_CONSTRAINT`, and its row stayed.

**Cause.** It had been compiled without a statement journal. SQLite turns the pragma off without expiring statements, and the engine had cached this one.

**Fix.** The cache is emptied at the end of a transaction in which the pragma was set. The cost is one compilation for each statement.

**Test.** `TestStatementDoesNotStayDeferredAfterItsTransaction`.
