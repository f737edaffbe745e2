# e206. Nodes of an earlier release join an upgraded cluster

**Found by:** an independent tester.

**Symptom:** Two nodes of `8b00272` under new ids replicated each other's logs, became ready and owned new tenants. No upgraded node forwarded to them.

**Cause:** They cannot read a raised node record, so they contacted no upgraded node, and nothing that they read at startup could stop them. An upgraded node took their answers to probes for silence.

**Fix:** Refusing them in the handshake does nothing, since they send none. Each node now stores an alias, `nodes/_<id>/index`, in a record of version 1. An earlier release probes it before it opens its stream. The receiver raises the caller's record, so the caller fails to record its stream and never serves; it starts once it is upgraded. The cost is two small objects for each node.

The alias comes too late for a node that has a stream already, such as a drained one, or if no alias answers. So requests are also forwarded to a running outdated node, which gets no tenant and no log from upgraded ones, and `/healthz` names it. Its tenants cannot be moved, because it cannot read the target's record; upgrading it keeps them.

**Test:** `TestProbeOfAnAliasRaisesTheRecordOfAnOutdatedNode` and `TestRequestsAreForwardedToARunningOutdatedNode` in `internal/control/cluster`.
