# n1502. A dump changed stored generated columns without a note

**Found by:** an independent tester, as a lead.

**Symptom.** A stored `round(2.675, 2)` was 2.68 in the source and 2.67 in the tenant (O5).

**Cause.** A dump omits generated columns, and this SQLite computes them again.

**Fix.** The report has the difference `stored_columns_recomputed` for each such table. The dump lacks the original values, so they can be neither kept nor compared.

**Test.** `TestDumpReportsThatStoredColumnsAreRecomputed`.
