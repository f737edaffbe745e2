# v27. Pages by lag or size omit or repeat a tenant

**Found by:** a review of the manual's caveats.

**Symptom:** A tenant whose lag or size changes between two pages can appear on both, or on neither.

**Cause:** A cursor is a position in the order, and the nodes keep no state for it.

**Open:** No fix was built. It needs a copy of each node's measures for the lifetime of a cursor. No command selects by such a listing: `fleet` sorts by name.

**Test:** `TestPagesBySizeHoldATenantThatGrowsBetweenThem`, expected to fail.
