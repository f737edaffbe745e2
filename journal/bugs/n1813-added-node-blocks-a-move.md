# n1813. A node that is added during a bucket move blocks it

**Found by:** an independent tester.

**Symptom:** A new node started on the copy and got a new tenant before the last original node had started. The originals then waited for ever, and advised a repeated copy, which would have destroyed that tenant (O14). `e2624c4` started.

**Cause:** The fix of [s60](s60-restarted-rehearsal-confirms-its-copy.md) took every unknown node with a tenant for a rehearsal.

**Fix:** Only a tenant that has had an earlier owner counts, and only if a stream of a node that was not added lists it. An abandoned stream lists its tenants for ever. The cost is one index read for each added node, and one for each other stream if a tenant has changed its owner. The advice now says what a repeated copy deletes.

**Test:** `TestNodeThatIsAddedDuringAMoveDoesNotBlockIt` and `TestTenantMoveBetweenTwoAddedNodesDoesNotBlockABucketMove` in `internal/server/node`.
