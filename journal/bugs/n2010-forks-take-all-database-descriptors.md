# n2010. An owner token's forks kept other tenants' databases from opening

**Found by:** an independent tester

**Symptom.** With `RLIMIT_NOFILE` 1,024, an owner token made 64 forks and kept a transaction open in each. Another tenant's read failed with `too many databases are in use` (P12).

**Cause.** All open databases have one share of the descriptors, whoever owns them.

**Fix.** Open databases also count against a share of their owner: at most half of those that the other owners leave. While an opening waits for that share, idle databases close after 0.2 s.

Cost: a tenant and its owner-token forks keep at most `RLIMIT_NOFILE` / 32 databases in use on a node, half as many as before. A fork beyond that gets `outcome_unknown`.

**Test.** `TestForksOfAnOwnerTokenLeaveDescriptorsForOtherTenants` in `test/lifecycle`. It no longer requires that the forks get all of the node's databases.
