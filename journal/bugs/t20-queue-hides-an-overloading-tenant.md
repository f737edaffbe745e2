# t20. The admission queue hid an overloading tenant from rebalancing

**Found by.** Goroutine profiles of a node with two cores, while 1,400 clients read one tenant.

**Symptom.** Two of eight profiles had under 32 requests in a session, with 624 and 1,380 in the queue. Rebalancing would then take the tenant for an idle one, and could move it to another node's tenants (O12). No such move was observed.

**Cause.** The rule that leaves an overloading tenant on its node counted only running sessions, and the [queue](../admission-queue.md) keeps those few.

**Fix.** The rule also counts the waiting requests, by the name that they address. Only a request that waits pays for that.

**Test.** `TestRebalancingCountsTheRequestsThatWaitForACPU` and `TestWaitingRequestsAreCountedForTheTenantThatTheyAddress`.
