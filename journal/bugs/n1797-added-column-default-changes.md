# n1797. An import changed the values of an added column without a note

**Found by:** an independent tester, from another tester's lead.

**Symptom.** After `ADD COLUMN b DEFAULT 1.0`, `b / 2` of an earlier row was 0 in SQLite 3.40 and 0.5 in the tenant. `DEFAULT 0x1ffffffff` was text in one and an integer in the other (O5).

**Cause.** Earlier rows do not store an added column, and the libraries evaluate its default differently. Of 165 pairs of type and default, these differed: hexadecimal numbers above 31 bits, integral reals without a type, and booleans or long numbers with a leading zero as text.

**Fix.** The report of a file has `added_column_default` for such a column. The file does not hold the original values, so they cannot be kept. Cost: the note also appears if the table had the column from the start.

**Test.** `TestImportReportsDefaultsThatEarlierLibrariesReadDifferently`.
