# n1902. Requests without a token hid another tenant's failed ROLLBACK

**Found by:** an independent tester.

**Symptom:** A node received many requests without a token, and a `ROLLBACK` whose token had expired. The stream's next insert, sent to the owner with a new token, was acknowledged and never committed (P6, K19).

**Cause:** All refused tokens shared a budget of 50 failure reports a second, so the owner did not learn of the `ROLLBACK`.

**Fix:** A token with a valid signature uses a budget of its tenant and access level. That alone still failed once on an overloaded machine, probably because the refusal waited only 250 ms. It now also waits for the report if the token names that tenant. Cost: a node can send more reports, and such a refusal can take 3 s. Beyond that budget, [n206](n206-refused-http-rollback.md) still applies.

**Test:** `TestRequestsWithoutAValidTokenDoNotSuppressTheReportOfAnotherSender` and `TestRefusalOfAnExpiredTokenFollowsItsSlowReport` in `internal/server/sqlapi`.
