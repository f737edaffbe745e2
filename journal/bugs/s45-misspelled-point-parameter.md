# s45. SQL routes ignored a misspelled point parameter

**Found by:** an independent tester, as a lead.

**Symptom:** `/db/shop/v2/pipeline?txdi=1` answered from the latest state (K14).

**Cause:** [n1202](n1202-sql-route-ignores-point-parameter.md) refused three names only, because drivers pass on the options of their URL.

**Fix:** Every txid and time starts with a digit, so a parameter with such a value is refused, unless it is a known option of a driver. Cost: any other numeric option must be removed from the URL.

**Test:** `TestInvalidRequestsNameTheCauseAndHaveNoEffect` and `TestSQLRouteIgnoresTheQueryParametersOfDrivers` in `internal/server/api`.
