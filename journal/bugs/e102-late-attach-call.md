# e102. A late attach call makes the target's log invalid

**Found by:** an independent tester.

**Symptom:** The attach call of a failed move arrived after the tenant had come and gone again. The target logged an invalid entry, and its epoch could not be sealed.

**Cause:** `checkMove` compared the call only with the index and the log, which had forgotten the tenant.

**Fix:** It also refuses a call whose ownership epoch the manifest has reached. The manifest is read in the same task anyway.

**Test:** `TestAttachCallIsRefusedOnceTheManifestHasReachedItsEpoch` in `internal/control/tenant`.
