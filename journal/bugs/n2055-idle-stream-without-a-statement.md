# n2055. An idle stream's write failed after a request without a statement

**Found by:** an independent tester.

**Symptom:** A stream sent `get_autocommit` between two moves. Its next write got `outcome_unknown`, although every node was up (K7).

**Cause:** Such a request reads nothing, so its baton kept a txid from the middle of an earlier owner's period, for which no owner answers.

**Fix:** Until an owner has confirmed a txid, each request over HTTP confirms the first one of its period. Cost: one round trip to a replica for such a request.

**Test:** `TestIdleStreamWritesAfterARequestWithoutAStatementAndAMove` in `internal/server/hrana`.
