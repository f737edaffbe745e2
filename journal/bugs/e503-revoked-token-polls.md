# e503. A revoked token polls its operation after a move

**Found by:** an independent tester.

**Symptom:** After a move and a revocation, a token still read its operation's result, which holds a valid token of the fork.

**Cause:** The poll was checked against the former owner's object, which no longer changes.

**Fix:** `api/token_check.go` has one check for every reply that does not come from the owner. `authorizeAtOwner` routes an empty WebSocket message like any other, so the same code authorizes it, and the owner confirms its ownership. An owner of an earlier release understands it. A poll is checked after its wait.

Cost: one call to the owner for each poll by a token. A finished operation gives `unavailable` while that owner is unreachable. Progress alone is shown if the owner does not answer in a second, because a restore pauses its own tenant.

**Test:** `TestOperationIsHiddenFromATokenThatTheCurrentOwnerRefuses` in `internal/server/operation`.
