# e208. doctor and /healthz pass while a tenant has no owner

**Found by:** an independent tester.

**Symptom:** A tenant's snapshot and its owner's machine were lost, and the node was removed. The tenant was down, yet doctor passed with "0 tenants" and every `/healthz` was ok.

**Cause:** Health and the fleet totals counted only loaded tenants. The failover knew of the failed claim, but told only the metric.

**Fix:** `cluster/ownerless.go` tracks those tenants, and each node that supervises the failover names them in `problems` and `waiting_tenants`. The fleet call counts each waiting tenant once, as unprotected.

The retries of a claim back off to a minute, so a node would report a tenant long after another had claimed it. It therefore rereads those manifests.

Cost: while such tenants exist, one sequential pass over their manifests every 2 s.

**Test:** `TestTenantWithoutAnOwnerIsReportedUntilItIsClaimed` in `test/cluster`, and `TestFleetCountsEachWaitingTenantOnceAsUnprotected` in `internal/server/admin`.
