# e212. `set-retention` cannot reach a deleted tenant whose name was reused

**Found by:** an independent tester.

**Symptom:** The documented loop set the new tenant twice, reported success, and left the deleted one unchanged.

**Cause:** The API addressed tenants only by name.

**Fix:** The status and settings calls accept `id:ID` from an administrator, and find the owner in the manifest. The loop uses it for an entry with `name_reused`.

**Test:** `TestRetentionOfATenantWhoseNameWasReusedIsSetByID` in `test/lifecycle`.
