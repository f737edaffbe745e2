# n1813. A node that is added during a bucket move blocks it

**Found by:** an independent tester.

**Symptom:** A new node started on the copy and got a new tenant before the last original node had started. The originals then waited for ever, and advised a repeated copy, which would have destroyed that tenant (O14). `e2624c4` started.

**Cause:** The fix of [s60](s60-restarted-rehearsal-confirms-its-copy.md) took every unknown node with a tenant for a rehearsal.

**Fix:** Only a tenant that has had an earlier owner counts. A tenant that moves between two added nodes still does, so add nodes after the move. The cost is one index read for each such node.

**Test:** `TestNodeThatIsAddedDuringAMoveDoesNotBlockIt` in `internal/server/node`. `TestTenantMoveBetweenTwoAddedNodesDoesNotBlockABucketMove` shows the case that is still open.
