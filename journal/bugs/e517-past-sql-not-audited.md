# e517. Past SQL by a second token is not audited

**Found by:** an independent tester.

**Symptom:** A second token read a past point on an open stream, and the audit log named only the first.

**Cause:** Only the opening of a session was audited.

**Fix:** Each request that has a session is audited, and each authorization of a fetch. One record still covers a token and a point for 10 minutes.

**Test:** `TestPastSQLOnAnOpenStreamIsAuditedForEachToken` in `internal/server/sqlapi`.
