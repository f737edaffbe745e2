# n1872. The ownership marker of a rehearsal blocks a later failover

**Found by.** An independent tester.

**Symptom.** A rehearsal moved a tenant on a bucket copy. The copy was repeated without deletions, and the nodes accepted it and served. When the owner was killed, the tenant neither failed over nor restored its latest state: `the store has rolled it back` (O13, O7, P1). Before the markers of [e602](e602-manifest-rolled-back-across-a-move.md), both worked.

**Cause.** The check of a copy looked only for a rehearsal's packs, which the original's later packs had overwritten. An attached owner does not look for a marker.

**Fix.** At a new `store_url`, an owner refuses a copy with the marker of a later ownership, and names it. Cost: one lookup for each tenant at that start. A node with an empty disk checks no copy, so that still depends on the deletions that the procedure requires.

**Test.** `TestOwnerRefusesACopyThatKeepsAnOwnershipMarkerOfARehearsal`.
