# n2202. Another server at a lost node's address blocks its removal

**Found by:** an independent tester.

**Symptom:** After a power cut one of three machines was gone, and an HTTP server at its address answered 404, as a proxy without a route does. `node remove` gave `conflict`, so the tenants stayed down (O10). The third release removes the node and recovers.

**Cause:** Since [e217](e217-removal-of-a-refusing-node.md), any status but 421, 502, 503 and 504 counts as the node's answer.

**Fix:** open.
