# n1657. A malformed point parameter selected the latest state

**Found by:** an independent tester.

**Symptom:** With `?txid=2;` or `?txid=2%`, the SQL routes and the download of the console answered from the latest state (K14).

**Cause:** Both, like the fix of [n1202](n1202-sql-route-ignores-point-parameter.md), used a parser that drops malformed pairs.

**Fix:** The SQL routes check every pair, after decoding it. A second tester showed that the first version missed `?txid%3D2`. The console passes a malformed query on unchanged, and the API refuses it. No cost.

**Test:** `TestSQLRouteRefusesAMalformedPointParameter` in `internal/server/gateway`; `TestDownloadPassesAMalformedPointOnForRefusal` in `internal/server/console`.
