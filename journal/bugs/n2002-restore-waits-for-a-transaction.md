# n2002. A restore behind an open transaction blocked deletions and moves

**Found by:** an independent tester

**Symptom.** An owner token kept a write transaction open and called `restore`. The call did not return, the fork was live a minute after `expires_at` (C18), and the administrator's deletion gave `conflict`. This bypasses the fix of e410.

**Cause.** The restore waited for the write lock inside its lifecycle task, which refuses deletions and moves. Its 20 s timeout began only once it had the lock, and a transaction may last 20 times `query_timeout`.

**Fix.** The wait ends with `unavailable` after `query_timeout`, or 20 s if that is longer. Cost: a restore behind a longer transaction must be repeated. Repeated restores can still refuse a deletion or move until their token is revoked, as before.

**Test.** `TestRestoreStopsWaitingForAnOpenTransaction` in `test/lifecycle`.
