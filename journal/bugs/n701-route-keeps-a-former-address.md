# n701. A cached route kept the address of a replaced process

**Found by:** an independent tester

**Symptom.** An owner was paused, its tenant failed over, and the node was started again at another address. A node with a cached route then answered every request for that tenant with `outcome_unknown`, for as long as the old address accepted connections. The same followed a crash behind a TCP proxy (O7, K1).

**Cause.** A route holds a node's id and URL. `Forwarder` checked by id that the node answers probes, which the new process did, and sent the request to the old URL. Only a request that was provably not sent refreshes a route.

**Fix.** `Forwarder` sends nothing to a URL that differs from the node's record, so the route is refreshed. It costs one route lookup per tenant after a node changes its address.

**Test.** `TestForwarderSendsNothingToTheAddressOfAReplacedProcess`.
