# n1798. The rowid check misread more queries in triggers

**Found by:** an independent tester, in the fix of [n1702](n1702-trigger-rowids-from-a-query.md).

**Symptom.** A dump was imported although its trigger stores rowids from the common table of an `INSERT`, a query that is joined after an `ON` clause, or `FROM (t)` (O6). Triggers with `count(t.rowid)` or `EXISTS (SELECT rowid ...)`, which store none, were newly refused (O5).

**Cause.** The first two queries were taken for conditions, the parenthesis for a table, and the last two for values.

**Fix.** Each is recognised. Cost: a query in `WITH` or `UPDATE ... FROM` that selects a rowid needs `--allow new_rowids` even if only a join uses it. The check still reads tokens, so it may miss other forms.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery`.
