# g3. Another tenant's unclosed streams failed an idle stream's write

**Found by:** a script of the design review.

**Symptom:** A neighbour opened 66,000 streams and closed none. An idle stream's next write got `outcome_unknown` (K7, K19).

**Cause:** A write needs proof that its baton is unused, and one table of 65,536 held the batons of all tenants.

**Fix:** A full table evicts from the owner with the most batons, if that has over 1,024, and otherwise the oldest of all (`hrana/unused_table.go`). Always evicting from the largest was rejected: once departed tenants have filled the table with a baton each, an active pool of ten would be the largest. A bit for every issued baton would grow with the node's uptime.

Cost: a list entry for each baton, and a scan of at most 64 owners when the table is full. A tenant can still evict its own batons, and 64 or more tenants with up to 1,024 unclosed streams each can evict the oldest of others.

**Test:** `TestUnclosedStreamsOfAnotherTenantDoNotFailAnIdleStreamsWrite` in `internal/server/hrana`.
