# t214. A query of a followed tenant misses rows

**Found by:** an independent tester, as the rest of t212.

**Symptom:** An application had replaced `NOCASE`. A query through its index found 2 of 4 rows. A diff relied on the same order in a `WITHOUT ROWID` table.

**Cause:** Only a fork and a cutover checked an index against this engine's collations and functions.

**Fix:** At a captured txid, a statement runs without the partial indexes and those with an expression or a collation. If it cannot, as with such a primary key or `INDEXED BY`, the table is checked once for that txid, and a failure refuses the statement or the diff. Checking every such index instead would cost more than the scan, again after each commit. The planner also removes a `DISTINCT` or an outer join because of a unique index that it never opens, so the bytecode alone does not show the use.

**Cost:** Such a lookup scans its table: 0.4 to 0.5 s for 500,000 rows, against 0.05 s through another index (`bilberry sql`, on a busy machine). The check of such a primary key took 1.7 s, once for that txid. Hosted tenants are not affected.

**Tests:** `query_test.go` in `test/agent`.
