# n2201. A new endpoint name keeps a node's tenants down during an audit

**Found by:** an independent tester.

**Symptom:** An operator changed the store's endpoint name in `store_url` and restarted three nodes in turn, as documented. With 1,000 new tenants on each node and S3's latency, each start took 30 s instead of 3 s, and the node's tenants gave `unavailable` meanwhile (O8). The third release has no such delay.

**Cause:** The check of [e201](e201-interrupted-bucket-copy.md) reads every manifest and looks for every object of the node's tenants at any new `store_url`. It precedes the first contact with the other nodes, which would prove that the store is the same.

**Fix:** At a new `store_url` the node first performs the handshake with its former peers. If one sees its challenge and has the location id of its data directory, the store is the same and the audit is skipped (`server/node/endpoint_name.go`). Cost: up to 3 s for each attempt to start if no peer proves that and one is silent. A single node, or a cluster that restarts as a whole, has no such proof and still audits.

**Test:** `TestNewEndpointNameIsNotAuditedAsACopy` in `internal/server/node`.
