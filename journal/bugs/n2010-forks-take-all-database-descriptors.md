# n2010. An owner token's forks kept other tenants' databases from opening (open)

**Found by:** an independent tester

**Symptom.** With `RLIMIT_NOFILE` 1,024, an owner token made 64 forks and kept a transaction open in each. Another tenant's read failed with `too many databases are in use` (P12).

**Cause.** All open databases have one share of the descriptors, whoever owns them.

**Fix.** Open, and not attempted. Open databases need a share for each owner within their total, and the early closing of idle ones has to follow that share.

**Test.** `TestForksOfAnOwnerTokenLeaveDescriptorsForOtherTenants` in `test/lifecycle` is expected to fail.
