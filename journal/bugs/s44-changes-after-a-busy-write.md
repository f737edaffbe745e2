# s44. changes() kept its count after a busy write

**Found by:** an independent tester, as a lead.

**Symptom:** After a write failed with `SQLITE_BUSY` or `SQLITE_BUSY_SNAPSHOT`, `changes()` gave the previous count, where SQLite gives 0 (K3).

**Cause:** The engine takes the write lock before SQLite starts the statement.

**Fix:** Those errors reset the count for an `INSERT`, `UPDATE` or `DELETE`. No cost. The lead also said that other statements meet a lock than in SQLite. Of 252 compared cases, 20 did: 16 are a `CREATE` or `DROP` with nothing to do, which is documented as a write, and 4 are an invalid `INSERT`, which queues for the lock before it is compiled and fails either way.

**Test:** `TestChangesAfterABusyStatementEqualsThatOfStockSQLite` in `internal/sqlite/engine`.
