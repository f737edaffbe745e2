# n1792. A table named like a pragma function broke its import

**Found by:** an independent tester, from another tester's lead.

**Symptom.** An intact file or dump with a table such as `pragma_table_list` failed with `internal`. With matching columns, its report had wrong counts or lacked `foreign_key_violations` (O5).

**Cause.** The importer's queries read that table.

**Fix.** As for [n1791](n1791-stored-text-runs-as-internal-sql.md). No cost.

**Test.** `TestImportIgnoresTablesNamedLikePragmaFunctions`.
