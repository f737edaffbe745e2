# n2058. A cached statement let a rebuild commit an orphan

**Found by:** an independent tester.

**Symptom:** A stream ran a `DELETE` with foreign keys off, turned them on, and ran it again in a transaction that rebuilt an unrelated parent. Its cascade violated a deferred key, yet the `COMMIT` succeeded (K11).

**Cause:** The tables that a statement writes were recorded before it ran. SQLite compiles an expired statement again only when it runs, so the tables of the cascade were not checked.

**Fix:** They are recorded after the run. No cost.

**Test:** `TestRebuildChecksTheTablesOfARecompiledStatement` in `internal/sqlite/engine`.
