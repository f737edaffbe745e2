# n1773. Requests without a token stopped other tenants' transactions

**Found by:** an independent tester.

**Symptom:** After 5 s of requests with invented batons and no token, a tenant's open transaction on that node got `unavailable` (K19, P12).

**Cause:** The log of [n206](n206-refused-http-rollback.md) holds 32,768 failures, and each evicted one counted against every transaction.

**Fix:** An evicted failure counts only against the tenant and access level of its token, expired or not. Cost: during such an overflow, a stream is not protected from an end that it sent with an invalid signature, or whose header broke off on a connection that another tenant used last.

**Test:** `TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender` in `internal/server/sqlapi`. `TestWriteSurvivesARollbackWithAnInvalidTokenDuringAnOverflow` shows the case that is still open, as part of n206.
