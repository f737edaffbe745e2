# n1791. Text in a table ran as internal SQL

**Found by:** an independent tester, from another tester's lead.

**Symptom.** A table `pragma_defer_foreign_keys` held the text `0; DELETE FROM t`. The commit of a table rebuild with a deferred violation ran that text, without the authorizer (K3). A table `pragma_foreign_key_list` or `pragma_table_xinfo` made rebuilds fail (K11).

**Cause.** SQLite prefers a table to the pragma function of the same name, and the engine put the value that it read into a statement without quotes.

**Fix.** Internal queries qualify these functions with a schema that cannot exist, so SQLite finds no table. The value is quoted too. No cost.

**Test.** `TestRebuildIgnoresTablesNamedLikePragmaFunctions`.
