# n1855. A distant token expiry gave `internal`, and a 405 omitted PATCH

**Found by:** an independent tester.

**Symptom:** A token with `expires_at` of `9999-12-31T23:59:59-08:00` failed with `internal`. The 405 response of a tenant's route did not list `PATCH` (K13).

**Cause:** In UTC that time is in the year 10000, which RFC 3339 cannot express. The list of methods to try lacked `PATCH`.

**Fix:** Such an expiry gives `invalid_request`, and the list has `PATCH`. No cost.

**Test:** The table of invalid requests in `handler_test.go` of `internal/server/api`.
