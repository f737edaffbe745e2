# e121. A node whose disk returns EIO stays ready

**Found by:** an independent tester.

**Symptom:** An idle tenant was `unavailable` for good, and `/healthz` was `ok`.

**Cause:** Only a failed log write ended an epoch. The sync probe discarded its errors.

**Fix:** Five probe errors in a row are a fault for the [fault monitor](e122-hung-disk-keeps-its-tenants.md). Errors for lack of space, descriptors or permission do not count. The node opens no epoch until the probe succeeds. The tenant was writable after 8 s.

**Test:** `TestIdleNodeWithAFailedDiskLosesItsTenants` in `test/lifecycle`.
