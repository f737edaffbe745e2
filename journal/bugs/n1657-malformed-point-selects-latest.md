# n1657. A malformed point parameter selected the latest state

**Found by:** an independent tester.

**Symptom:** With `?txid=2;` or `?txid=2%`, the SQL routes and the download of the console answered from the latest state (K14).

**Cause:** Both, like the fix of [n1202](n1202-sql-route-ignores-point-parameter.md), used a parser that drops malformed pairs.

**Fix:** Open.
