# e516. A deleted tenant's token polls its operation

**Found by:** an independent tester.

**Symptom:** The token of a deleted tenant obtained a valid token of its fork from a poll.

**Cause:** The poll checked revocation but not deletion.

**Fix:** That of [e503](e503-revoked-token-polls.md).

**Test:** `TestOperationIsHiddenFromATokenThatTheCurrentOwnerRefuses` in `internal/server/operation`.
