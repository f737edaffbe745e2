# n2432. A refused INSERT changes `last_insert_rowid()`

**Found by:** an independent tester.

**Symptom:** A large `INSERT` reached the tenant's disk share while it ran, and got `backlog_full`. On the same stream, `last_insert_rowid()` then named a row that did not exist, and `changes()` was 0 (C1). A repeated statement that stores the parent's id would store that rowid.

**Cause:** The session copied SQLite's counters after every statement that had started, and SQLite keeps the rowid after a rollback.

**Fix:** Every refusal restores the session's counters. Errors with an SQLite code keep SQLite's behaviour. No cost is known.

**Test:** `TestRefusalOfARunningStatementKeepsTheCounters` in `internal/sqlite/engine`.
