# n2011. Listings of forks took all of a node's descriptors

**Found by:** an independent tester

**Symptom.** An owner token with 80 forks listed them on 40 connections. The node reached its `RLIMIT_NOFILE` of 1,024, and logged `too many open files` (P12). With 300 connections, another tenant's writes timed out.

**Cause.** Each listing reads 64 manifests at once, on up to 128 connections to the store, and a tenant may run hundreds of listings.

**Fix.** A node runs one listing at a time for each share. Cost: a tenant's concurrent listings queue.

**Test.** `TestForkListingsOfATenantShareTheirStoreConnections` in `test/lifecycle`.
