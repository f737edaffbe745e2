# n901. A dump was imported although a trigger stores its rowids

**Found by:** an independent tester

**Symptom.** A trigger wrote `last_insert_rowid()`, `max(rowid)`, the rowid of an alias, or a rowid as a second result column to another table. The dump imported without a note, and a join then paired the wrong rows (O6).

**Cause.** The check of [e333](e333-triggers-that-store-rowids.md) knew only `new.rowid`, `old.rowid`, `TABLE.rowid` and `SELECT rowid`.

**Fix.** The check finds the clause around each rowid, resolves aliases, and attributes `last_insert_rowid()` to the trigger's last INSERT or else its table. A rowid that is stored in its own table counts too. Cost: more dumps need `--allow new_rowids`. A rowid that a view renames, or that the application stores, is still invisible.

**Test.** `TestDumpIsRefusedExactlyIfATriggerStoresItsNewRowIDs`.
