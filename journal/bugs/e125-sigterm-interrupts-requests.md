# e125. SIGTERM interrupts requests after 3 s

**Found by:** an independent tester.

**Symptom:** A statement of 10 s and an export were cut off 3 s after the signal.

**Cause:** The stop closed the listener and then waited 3 s. A longer wait there would have left the node's other tenants unreachable.

**Fix:** The node first waits for the calls that were running at the signal, and serves normally meanwhile, with `/readyz` at 503. Transfers get 5 minutes, and other calls `query_timeout` plus 2 s. Calls that begin later keep the 3 s. The cost: a stop can take that much longer, so the systemd unit allows 330 s.

A stop also left outcomes unknown. `http.Server.Shutdown` closes a connection between requests, just as a client may be sending one, and a forwarder whose multiplexed request was refused fell back to such connections. The node now answers with `Connection: close` until requests have ceased for 40 ms, and the forwarder drops its idle connections. A client that sends on an idle connection within a round trip of its closing still cannot know the outcome.

**Test:** `test/lifecycle/stop_test.go`, and `TestStoppingNodeEndsEachActiveConnectionWithAResponse` in `internal/server/node`.
