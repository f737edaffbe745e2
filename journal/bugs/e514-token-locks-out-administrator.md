# e514. An owner token prevents its own revocation

**Found by:** an independent tester.

**Symptom:** 512 unfinished requests of a token got every revocation refused.

**Cause:** The administrator's calls and the token's shared the slots of the tenant's name. By reading, so did their operations, and one token's 4,096 results evicted everyone else's.

**Fix:** `api/scope.go` defines whose limits a call uses: the administrator, a tenant's tokens, or its read-only tokens. Tokens cannot take the last eighth of a node's admin requests and operations. A scope with over 1,024 results evicts its own.

Cost: SQL with the admin token has a share beside that of the tenant's tokens.

**Test:** `TestOwnerTokensCannotLockTheAdministratorOut` and `TestOneTokenEvictsOnlyItsOwnOperations` in `internal/server/gateway` and `internal/server/operation`.
