# e512. A revoked token takes all request slots

**Found by:** an independent tester.

**Symptom:** Unfinished uploads of a revoked token got a valid token refused.

**Cause:** Revocation was checked only once the body had arrived.

**Fix:** An upload that lasts 250 ms has its token checked as in [e503](e503-revoked-token-polls.md), and again every 2 s. A refusal ends it. From then on that token is checked before it gets a slot. The refusal itself is not cached, because an undeletion ends it.

**Test:** `TestRevokedTokenHoldsNoRequestSlot` and `TestRefusedTokenWorksAgainAfterAnUndeletion` in `internal/server/gateway`.
