# e216. doctor ignores a dead node whose drain failed

**Found by:** an independent tester.

**Symptom:** A node crashed with its tenant after a failed drain. The tenant was down, and doctor passed.

**Cause:** doctor took every unreachable node with `draining` for drained and stopped. A drain sets that flag before it moves anything.

**Fix:** For such a node the fleet call asks the store whether a live tenant still names its stream, and sets `may_own_tenants` unless none does. A failed read counts as yes. The summary line also says when a node's tenants are missing from it.

Rejected: a second flag in the node's record. An earlier release would neither set it after a drain nor clear it at a restart.

Cost: each fleet call reads the stream index and its tenants' manifests for each draining node. In a store outage doctor reports a drained, stopped node as unreachable.

**Test:** `TestDoctorReportsADeadNodeWhoseDrainFailed` in `test/cli`. `TestNodeCommands` covers a drain that succeeded.
