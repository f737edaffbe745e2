# n2355. A dump was imported although a trigger writes rows by their stored rowids

**Found by:** an independent tester, in the fix of n2101.

**Symptom.** A dump with `UPDATE items ... WHERE rowid = new.item` in a trigger was imported, although `item` holds former rowids (O6). One with `WHERE oid = new.item`, for an ordinary column of a joined table, was refused (O5).

**Cause.** The check took every condition on the written table's rowid for harmless, and read comparisons in one direction.

**Fix.** An equality of a rowid with a column of the trigger's row counts, in either order, unless that row is of a view that reads rowids. An unqualified `oid` in the condition of a join does not. Cost: more dumps need `--allow new_rowids`. The check still reads tokens.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery`.
