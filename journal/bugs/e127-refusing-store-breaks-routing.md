# e127. When the store answers 403, nodes without a cached route cannot reach a tenant

**Found by:** an independent tester.

**Symptom:** The owner served the tenant, but every request through another node failed after 5 s.

**Cause:** A timer asked the other nodes once the store's read was slow. An error that is not retried ended the read first, and stopped the timer.

**Fix:** Any read that says nothing about the tenant is followed by asking the other nodes, for up to 3 s.

**Test:** `TestLookupAsksTheOtherNodesIfTheStoreRefusesItsRead` in `internal/control/cluster`.
