# n2374. A deleted tenant without files showed as `hydrated`

**Found by.** An independent tester, as a way around the fix of n2154.

**Symptom.** A deleted tenant failed over. Its status said `hydrated`, although the new owner had no page. So did a live tenant's on a replaced disk, until its rebuild began (C22).

**Cause.** Absent files counted only for an unrepairable tenant.

**Fix.** A tenant whose local copy is absent is not `hydrated`.

**Test.** `TestDeletedTenantIsNotHydratedAfterAFailover` in `test/lifecycle`.
