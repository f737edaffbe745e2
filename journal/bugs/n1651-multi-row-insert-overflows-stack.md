# n1651. A multi-row insert overflowed SQLite's stack

**Found by:** an independent tester.

**Symptom:** An `INSERT` of 300 `SELECT ... UNION ALL` terms, which is how Knex inserts 300 rows, failed with `SQLITE_INTERNAL`. So did a sum of 490 terms. Plain SQLite runs both (K2, K3).

**Cause:** The SQLite build has a C stack of 64 KiB, too small for its limits of 500 compound terms and 1,000 expression levels.

**Fix:** Each connection gets a stack of 512 KiB inside its heap, above a protected guard. It is charged once a statement has used more than 64 KiB. Cost: two more memory mappings for each connection, which count against `vm.max_map_count`; up to 448 KiB uncharged during that first statement; another dependency on the binding's layout. SQL whose depth SQLite does not limit can still overflow: `VALUES` that keep alternating between constant rows and subqueries ran with 1,000 rows, and failed with 5,000.

**Test:** `stack_test.go` in `internal/sqlite/engine`.
