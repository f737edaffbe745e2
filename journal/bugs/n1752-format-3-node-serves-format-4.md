# n1752. A release of format 3 starts in a cluster of format 4

**Found by:** an independent tester.

**Symptom:** After an upgrade, one node was rolled back. It served its tenants, but `compact` failed with `internal` for each manifest with `uncertain_times`. After a rollback of every node, the first to be upgraded again did not become ready. Such a release also started under a new id.

**Cause:** Format 4 left the version of node records at 3, because that release ignores the aliases that refuse a node with a new id.

**Fix:** Records get version 4, and aliases a prefix that format 3 does not know. No format 4 had been released. An upgraded node has no alias until the last one is upgraded; until then, those of the other nodes refuse a release before format 3.

**Test:** `TestFormatGateOpensForTheHighestFormatThatEveryNodeReads`, `TestProbeOfAnAliasRaisesTheRecordOfAnOutdatedNode`.
