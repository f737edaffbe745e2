# e513. Read-only queries use up the rate of writes

**Found by:** an independent tester.

**Symptom:** Under `tenant_request_rate`, busy readers got most writes refused.

**Cause:** One bucket served both access levels.

**Fix:** Read-only tokens have their own bucket. Cost: a tenant can reach twice the rate.

**Test:** `TestReadOnlyTokenUsesNoRateOfAWrite` in `internal/server/gateway`.
