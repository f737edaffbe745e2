# n2052. An expired owner token hid the failed ROLLBACK of a fork

**Found by:** an independent tester.

**Symptom:** A fork's `ROLLBACK` reached another node with an expired owner token, while the store was slow. The next insert, sent to the owner with a token of the fork, was acknowledged and never committed (P6).

**Cause:** The fix of [n1902](n1902-refused-tokens-share-a-report-budget.md) waited for the failure report only if the token named the tenant. An owner token names the fork's source.

**Fix:** The signed baton of [n206](n206-refused-http-rollback.md), added at the same time, makes the refusal wait for its report whatever the token is. The tester's script fails before that change and passes after it.

**Test:** `TestRefusalOfAnExpiredOwnerTokenOnAForkFollowsItsSlowReport` in `internal/server/sqlapi`.
