# n1506. A creation takes a live tenant's name early in the deletion of a bucket

**Found by:** an independent tester, as a lead.

**Symptom.** With every name object deleted and the node records intact, a creation under a live tenant's name succeeded (O15; it exceeds the limit of C5). The first tenant's backup stayed intact.

**Cause.** A node asks its peers about a name only once it has lost an object of its own.

**Fix.** Open. Asking every node at every creation was rejected unbuilt, since one silent node would then stop all creations.

**Test.** `TestLiveTenantKeepsItsNameIfOnlyNamesAreDeleted` is expected to fail.
