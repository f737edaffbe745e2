# n1704. An import changed virtual generated columns without a note

**Found by:** an independent tester, beside the fix of [n1502](n1502-stored-columns-recomputed.md).

**Symptom.** A virtual column `round(price, 2)` was 2.68 in the source and 2.67 in the tenant, after the import of a file or a dump (O5).

**Cause.** This SQLite computes such a column at each read, and the report named only stored ones.

**Fix.** The report has the difference `virtual_columns_recomputed` for each such table. No input holds the original values, so they can be neither kept nor compared.

**Test.** `TestImportReportsThatVirtualColumnsAreRecomputed`.
