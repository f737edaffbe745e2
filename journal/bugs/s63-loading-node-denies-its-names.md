# s63. A node that is loading its tenants denies their names

**Found by:** a developer, from an untried lead.

**Symptom:** After the names and node records were deleted, a creation took the name of a tenant that its owner was loading (O15).

**Cause:** A node answered from the tenants that it already served. A node whose record the asker had never read counted as a denial too.

**Fix:** Both count as no answer. The cost: after a loss in the store, creations give `unavailable` until that load ends or that record is back.

**Test:** `TestNodeThatLoadsItsTenantsDoesNotDenyTheirLostNames` in `test/lifecycle`.
