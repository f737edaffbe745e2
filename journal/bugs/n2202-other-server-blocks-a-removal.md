# n2202. Another server at a lost node's address blocks its removal

**Found by:** an independent tester.

**Symptom:** After a power cut one of three machines was gone, and an HTTP server at its address answered 404, as a proxy without a route does. `node remove` gave `conflict`, so the tenants stayed down (O10). The third release removes the node and recovers.

**Cause:** Since [e217](e217-removal-of-a-refusing-node.md), any status but 421, 502, 503 and 504 counts as the node's answer.

**Fix:** Every node has the handshake route, so 404, 405, 410 and 501 count as absence too. Cost: a running node whose proxy has lost its route can be removed, like one behind a 502. A server that fails the TLS handshake or gives another status, such as 401, still blocks the removal, because a running node does the same.

**Test:** `TestRemovalRefusesANodeThatAnswersWithAnError` in `internal/control/cluster`.
