# n1506. A creation takes a live tenant's name early in the deletion of a bucket

**Found by:** an independent tester, as a lead.

**Symptom.** With every name object deleted and the node records intact, a creation under a live tenant's name succeeded (O15; it exceeds the limit of C5). The first tenant's backup stayed intact.

**Cause.** A node asks its peers about a name only once it has lost an object of its own.

**Fix.** A creation, import or fork asks every node for the name, for at most 250 ms, and consults its own cached route. The manifest of a tenant that they name decides, since either may have missed a deletion. Requests for unknown names do the same, up to 1,000 calls a second. The cost is one call to each node, beside the store reads. A silent node adds the 250 ms until it has left probes unanswered for 3 s.

Still open if the owner is silent too, and the creating node has no route. Waiting would let one silent node stop all creations. Reading its index and every manifest in it was rejected unbuilt: each node would do so for every slow peer, when the cluster is already overloaded.

**Test.** `TestLiveTenantKeepsItsNameIfOnlyNamesAreDeleted` and `TestTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted`. `TestUnroutedTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted` is expected to fail.
