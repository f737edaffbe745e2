# n901. A dump was imported although a trigger stores its rowids

**Found by:** an independent tester

**Symptom.** A trigger wrote `last_insert_rowid()`, `max(rowid)`, the rowid of an alias, or a rowid as a second result column to another table. The dump imported without a note, and a join then paired the wrong rows (O6).

**Cause.** The check of [e333](e333-triggers-that-store-rowids.md) knew only `new.rowid`, `old.rowid`, `TABLE.rowid` and `SELECT rowid`.

**Fix.** Open.
