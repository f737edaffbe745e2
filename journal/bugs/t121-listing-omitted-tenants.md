# t121. A query omits live tenants and names no missing node

**Found by:** an independent tester.

**Symptom:** While 160 of 300 tenants moved, 16 at a time, 340 of 632 listings lacked a tenant and had no `missing_nodes`. So did every listing while an owner could not load a tenant after its restart.

**Cause:** A node listed only what it served at that moment, and called itself complete once it had tried each load.

**Fix:** A former owner lists a tenant for 10 s more, without an owner. If no other node lists it, the page names its next owner instead. Showing that entry would be wrong after a deletion on the next owner. A node names itself while it has failed to load a tenant, and from 5 s after a handoff or claim that it does not serve yet.

**Cost:** A page may name a node although it lacks nothing: for 10 s after the move of a tenant that is then deleted, and for up to 5 minutes after a move that failed at its commit.

**Tests:** `test/lifecycle/listing_omissions_test.go`.
