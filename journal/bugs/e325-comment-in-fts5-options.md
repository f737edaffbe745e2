# e325. A comment hid the external content of an FTS5 index

**Found by.** An independent tester.

**Symptom.** After the import of a dump, a search returned another row than in the source, and the report listed no change.

**Cause.** A regular expression looked for the `content` option in the raw definition. A comment or an abbreviated option name defeated it, so the index kept the old rowids.

**Fix.** The importer scans each virtual table under an authorizer. If SQLite reads the implicit rowid of a renumbered table for that, the index is checked and rebuilt. Contentless tables are recognised from tokens. Cost: one query for each virtual table.

**Test.** `TestFullTextIndexIsRebuiltWhateverTheSpellingOfItsOptions` and `TestContentlessIndexOverNewRowIDsIsReported`.
