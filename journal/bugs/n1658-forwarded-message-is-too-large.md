# n1658. A WebSocket message was too large only through another node

**Found by:** an independent tester.

**Symptom:** A message just within `max_request_bytes` ran on the owner, and got `too_large` through any other node (K1).

**Cause:** The owner applied the limit to the forwarded form, which also has the baton and the stored SQL.

**Fix:** The limit of a forwarded message includes the most that forwarding adds. No cost.

**Test:** `TestMessageWithinTheLimitRunsThroughEveryNode` in `internal/server/sqlapi`.
