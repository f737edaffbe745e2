# e615. An owner token's fork takes the name of another customer's deleted tenant

**Found by:** an independent tester.

**Symptom:** While the fork's manifest write was slow, the administrator created and deleted a tenant of its name. The fork then took that name.

**Cause:** Only the first, advisory check knew the creator. The binding replaced any deleted tenant.

**Fix:** `catalog.MayReuseName` is also applied before the binding's compare-and-swap, and when recovery finishes an interrupted fork.

**Test:** `TestForkOfAnOwnerTokenDoesNotTakeANameThatWasUsedMeanwhile` in `test/lifecycle`.
