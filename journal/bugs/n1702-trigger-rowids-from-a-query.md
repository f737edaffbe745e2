# n1702. A dump was imported although a query in a trigger stores its rowids

**Found by:** an independent tester, in the fix of [n1403](n1403-trigger-check-misreads-rowids.md).

**Symptom.** A dump with the trigger `UPDATE t SET previous = (SELECT max(rowid) FROM t WHERE rowid < new.rowid)` was imported, and the stored values referred to other rows (O6). So was one that selects a rowid from `main.t`, or after `IS DISTINCT FROM`.

**Cause.** A rowid of the written table counted only directly in `SET` or `VALUES`. The schema name was taken for the table, and that operator for a `FROM` clause.

**Fix.** A result column counts unless its query is part of a condition, and the two misread tokens are skipped. Cost: those dumps need `--allow new_rowids`. A rowid that the application stores stays invisible, also if a trigger compares it, as in `DELETE FROM t WHERE parent = old.rowid`.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery`.
