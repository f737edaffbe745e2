# n2542. A drain never returns after a lost claim

**Found by:** an independent tester, with random operator actions under load.

**Symptom:** In a failover, two nodes claimed one tenant, as when its owner restarts just then. A drain of the loser within 5 minutes moved its tenants and never returned (O9). It read that tenant's manifest ten times a second.

**Cause:** The loser keeps its files as a standby, and its state stayed `Abandoned` although it had read the winner's manifest. The drain therefore repeated the claim instead of starting the cleanup, and each repetition postponed the cleanup's timer.

**Fix:** That read sets the state to `Foreign`. No cost is known.

**Test:** `TestLostClaimLeavesTheTenantForeign` in `internal/control/lifecycle`.
