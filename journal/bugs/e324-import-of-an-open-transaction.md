# e324. An import took half of an uncommitted transaction

**Found by.** An independent tester.

**Symptom.** An application with its journal in memory had spilled part of an update to its file. The import succeeded with a mix of old and new rows.

**Cause.** The command looked for journal files and compared size and modification time. None of those shows a writer that is idle inside a transaction.

**Fix.** The command takes SQLite's shared lock before it examines the file, and keeps it until the last byte is read. It refuses the file if a writer prevents that. Cost: an application in a rollback-journal mode gets `SQLITE_BUSY` for its commits during the upload, as beside any other reader; before, its commit got the import refused. A writer that crashed without a journal still leaves no trace.

**Test.** `TestFileWithPagesOfAnOpenTransactionIsRefused` and `TestApplicationCannotCommitUntilItsFileIsRead`.
