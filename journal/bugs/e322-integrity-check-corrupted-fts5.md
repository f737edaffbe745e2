# e322. An integrity check corrupted an FTS5 index

**Found by.** An independent tester.

**Symptom.** `PRAGMA quick_check` between two inserts of one transaction reported damage, and the commit then stored a corrupt index.

**Cause.** The engine reset the schema before a check, to refresh FTS5's cached structure. That disconnected a table with unwritten terms, so two instances wrote one index.

**Fix.** The engine instead opens a cursor on each virtual table, which makes FTS5 validate its cache. No reset happens once a transaction has written to the main database. One that has written only temporary tables is flushed first. The cost is one row read for each virtual table and check.

**Test.** `TestIntegrityCheckKeepsThePendingTermsOfATransaction`. `TestSchemaChangeKeepsThePendingTermsOfATemporaryTable` guards the reset that e321 added.
