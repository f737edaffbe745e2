# w8. A fork to the name of a deleted tenant hides that tenant

**Found by:** an independent tester.

**Symptom:** The fork gave no warning, and afterwards the console could not reach the deleted tenant.

**Cause:** The search dropped tenants whose name was reused, and the console's calls addressed tenants only by name.

**Fix:** The fork needs a second confirmation. The search lists such tenants, and opens them as `id:ID`, which `/point`, `/generations` and `/download` now accept from an administrator.

**Test:** `TestDeletedTenantStaysReachableAfterAForkTakesItsName` in `test/console`.
