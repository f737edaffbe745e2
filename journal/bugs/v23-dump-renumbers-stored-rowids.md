# v23. A dump renumbers rowids that the application has stored

**Found by:** a review of the journal.

**Symptom:** After the import of a dump, a column that holds rowids of a table without an `INTEGER PRIMARY KEY` selects other rows.

**Cause:** The dump omits those rowids. It is byte for byte that of a database whose rowids had no gap, for which the import is right.

**Open:** Nothing in the input tells the two apart, and stock SQLite gives the same result. Refusing every dump with such a table would refuse most dumps. That was not built.

**Test:** `TestDumpKeepsTheRowIDsThatTheApplicationHasStored`, expected to fail.
