# e335. A dump that states its rowids was refused for new ones

**Found by.** An independent tester.

**Symptom.** The output of `.recover`, which the refusal of a damaged file advises, was itself refused with a false cause.

**Cause.** A regular expression accepted only `INSERT INTO name(rowid,`.

**Fix.** SQLite's authorizer names the table, and the column list is read from tokens. No cost.

**Test.** `TestDumpThatStatesItsRowIDsIsAccepted`.
