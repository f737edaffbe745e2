# n802. A schema pragma gave two answers in one transaction

**Found by:** an independent tester.

**Symptom:** After `BEGIN`, `PRAGMA foreign_key_check` listed nothing, and then an orphan that another stream had committed meanwhile (K4). `foreign_key_list`, `index_list` and `index_info` did the same.

**Cause:** SQLite takes no lock for such a pragma if the cached schema gives it nothing to list, so the transaction had no snapshot yet.

**Fix:** These pragmas, `auto_vacuum` and `encoding` start the snapshot. Cost: a write that follows one in a deferred transaction can get `SQLITE_BUSY_SNAPSHOT`, as after any read.

**Test:** `TestSchemaPragmaStartsTheTransactionSnapshot` in `internal/sqlite/engine`.
