# e205. A restart of a rolled-back node opens the format gate

**Found by:** an independent tester.

**Symptom:** While a node that had been upgraded and rolled back was restarting, the others raised their records. None of them could go back afterwards.

**Cause:** After one failed probe, the gate trusted the stored `max_format`, which `8b00272` keeps. A node that is down for a rollback to `ad6a748` has such a record too. A draining node counted as stopped after one missed probe.

**Fix:** A silent node keeps the gate closed unless it is removed, or is draining and its stream has [ended without a tenant](r105-dead-draining-node-opens-format-gate.md). The cost: if an upgraded node dies before the last one is upgraded, the new format waits for its return or for `node remove`.

**Test:** `TestStoppedNodeKeepsTheFormatGateClosedWhateverItsRecordStates` and `TestDrainingNodeThatMissesAProbeKeepsTheFormatGateClosed` in `internal/control/cluster`.
