# n2101. The rowid check resolved names in triggers wrongly

**Found by:** an independent tester, in the fix of [n1798](n1798-trigger-check-misreads-subqueries.md).

**Symptom.** A dump was imported although its trigger uses new rowids: from the second table of a query, through an alias that two queries share, or in a lookup by a stored rowid (O6). A trigger with the string `'oid'` or with `count(DISTINCT rowid)` was refused (O5).

**Cause.** The check took only the first table and the first alias, ignored an unqualified rowid in a condition, and read strings as names.

**Fix.** The check takes every joined table, the alias of the enclosing query, and a lookup by another table's column. It skips strings and counts. Cost: more dumps need `--allow new_rowids`. It also resolves `excluded.rowid`, and accepts a lookup of the trigger's own row by `t.rowid = new.rowid`. It still reads tokens.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery`.
