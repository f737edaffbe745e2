# t160. An accepted loss gives up a slow copy

**Found by:** a test that failed once at a load average near 500.

**Symptom:** `accept-loss` sealed a log without the copy on the node that ran the command. Its commits went to the quarantine.

**Cause:** A copy whose fence outlasted the round's timeout counted as unreachable. Assumption A4 covers only nodes that nobody reaches.

**Fix:** Before a seal without a quorum, the recovery probes each silent node, and refuses if one answers or is itself. A longer timeout would only move the limit. Recoveries with a quorum make no further call.

The first fix took every failed probe for a stopped node. A review (t231) found that a running node with an untrusted certificate, another `cluster_secret` or an outdated release still lost its copy. The check is now that of `node remove`, for which any answer counts.

**Tests:** `TestLossIsRefusedWhileARunningNodeHasNotReportedItsCopy`, `internal/control/cluster/removal_refusal_test.go`.
