# e308. ALTER TABLE made a stream expire

**Found by.** An independent tester.

**Symptom.** A stream that had renamed a table, dropped a column or run an integrity check got `STREAM_EXPIRED` after 30 s.

**Cause.** Those statements open the temporary database, which counted as state.

**Fix.** It counts only if it has objects or a changed header. Otherwise the connection is closed after the statement, so the stream's next statement may open one.

**Test.** `TestOnlyContentOfTheTemporaryDatabaseIsState`.
