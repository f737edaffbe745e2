# e105. A fenced owner gives definite refusals from outdated state

**Found by:** an independent tester.

**Symptom:** After a failover and a reuse of the name, the former owner refused valid admin calls with `invalid_request` or `conflict`.

**Cause:** Only successes and changes confirmed ownership.

**Fix:** `serveLocally` confirms ownership before any such refusal of any admin call. Confirming before every call was rejected: it would add a wait for the replicas to calls that succeed without it.

**Test:** `TestFencedOwnerRefusesNothingFromItsOutdatedTenant` in `internal/server/gateway`.
