# n1202. SQL routes ignored `?txid=` and `?timestamp=`

**Found by:** an independent tester.

**Symptom:** `/db/shop/v2/pipeline?txid=2` answered from the latest state, and so did a WebSocket (K14). Those parameters select a point on `/download`.

**Cause:** SQL routes skipped the check of the query string.

**Fix:** They refuse `txid`, `timestamp` and `expected_id` in any letter case, and name the form `/db/NAME@POINT/`. Other names, misspelled ones too, stay ignored: a client may pass on the options of its URL, and refusing those would break it at an upgrade.

**Test:** `TestInvalidRequestsNameTheCauseAndHaveNoEffect` and `TestSQLRouteIgnoresTheQueryParametersOfDrivers` in `internal/server/api`.
