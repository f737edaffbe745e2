# t142. `verify` refuses the `id:ID` that `store repair` prints

**Found by:** a tester, who followed the report of `store repair`.

**Symptom:** `bilberry verify id:ID` failed with "tenant name is invalid". A repaired tenant whose name was reused kept its lost ranges until its next scrub.

**Cause:** Neither the command nor its route accepted an id.

**Fix:** Both do, with the admin token. No cost.

**Test:** `TestVerifyByIDChecksADormantTenantWhoseNameWasReused` in `test/mirror`.
