# n1651. A multi-row insert overflowed SQLite's stack

**Found by:** an independent tester.

**Symptom:** An `INSERT` of 300 `SELECT ... UNION ALL` terms, which is how Knex inserts 300 rows, failed with `SQLITE_INTERNAL`. So did a sum of 490 terms. Plain SQLite runs both (K2, K3).

**Cause:** The SQLite build has a C stack of 64 KiB, too small for its limits of 500 compound terms and 1,000 expression levels.

**Fix:** Open.
