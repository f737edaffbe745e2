# w211. A deletion from an FTS5 table reports one row

**Found by.** An independent tester.

**Symptom.** `DELETE FROM search` outside a transaction gave `affected_row_count` and `changes()` of 1 for 50 rows.

**Cause.** The engine wraps that statement in a transaction, and read the count after the `COMMIT`, in which FTS5 flushes with statements of its own.

**Fix.** `commitImplicitTransaction` keeps the count across its commit. It costs nothing.

**Test.** `TestDeletionFromASearchTableReportsItsRowCount`.
