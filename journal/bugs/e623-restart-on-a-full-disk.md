# e623. A node that restarts on a full disk keeps tenants that it cannot load

**Found by:** an independent tester.

**Symptom:** The node stayed at "loading its tenants", and no read succeeded.

**Cause:** A tenant serves only after a log entry is written, and the node answered its peers meanwhile.

**Fix:** A log that does not advance for 20 s is a fault for the [fault monitor](e122-hung-disk-keeps-its-tenants.md), whatever the reason. So is a tenant whose load has met file errors for 15 s. A full node whose tenants serve reads keeps them. The cost: one tenant that cannot be loaded moves all tenants of its node.

**Test:** `TestNodeThatRestartsOnAFullDiskLosesItsTenants` and `TestNodeThatCannotLoadATenantLosesIt` in `test/lifecycle`.
