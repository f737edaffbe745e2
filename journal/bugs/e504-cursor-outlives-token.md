# e504. A cursor returns rows after revocation, expiry or deletion

**Found by:** an independent tester.

**Symptom:** `fetch_cursor` returned rows to a token that HTTP refused.

**Cause:** The socket's node answered from its buffer. By reading, that buffer had no timeout either, and a revoked token could open a socket and hold memory with `store_sql` and `open_stream`.

**Fix:** A fetch with rows needs the check of [e503](e503-revoked-token-polls.md). One check covers the fetches that had arrived before it. A cursor is discarded after a minute without a fetch. A `hello` with a revoked token is refused, and a socket whose token is refused twice, 30 s apart, is closed. `store_sql` and `open_stream` reveal nothing, so they wait for no owner.

Cost: a call to the owner for each round of fetches, and one every 30 s for each socket's token. A fetch fails while no owner is reachable, with `outcome_unknown` if its batch has a write. A client must replace an expired token within 30 s to keep its socket.

**Test:** `TestEachFetchOfACursorIsAuthorized` in `internal/server/sqlapi`; `TestUnfetchedCursorReleasesItsMemory` and `TestSocketWithARefusedTokenIsClosed` in `internal/server/hrana`.
