# w5. The console shows "Unprotected 0" while a tenant has no owner

**Found by:** an independent tester.

**Symptom:** A damaged tenant without an owner was down, and appeared nowhere on the fleet page.

**Cause:** That of [e208](e208-ownerless-tenant-is-not-reported.md).

**Fix:** The totals count it, and a notice names it.

**Test:** `TestFleetNamesEachTenantWithoutAnOwnerOnce` in `test/console`, and those of e208.
