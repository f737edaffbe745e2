# e507. Read-only queries take the slots of writes

**Found by:** an independent tester.

**Symptom:** `max_tenant_requests` slow reads got every write refused.

**Cause:** Both access levels shared the slots.

**Fix:** Read-only tokens have their own scope ([e514](e514-token-locks-out-administrator.md)), and cannot take the last eighth of `max_requests`. Cost: a tenant can run twice as many requests.

**Test:** `TestReadOnlyTokenTakesNoSlotOfAWrite` in `internal/server/gateway`.
