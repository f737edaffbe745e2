# n2010. An owner token's forks kept other tenants' databases from opening

**Found by:** an independent tester

**Symptom.** With `RLIMIT_NOFILE` 1,024, an owner token made 64 forks and kept a transaction open in each. Another tenant's read failed with `too many databases are in use` (P12).

**Cause.** All open databases have one share of the descriptors, whoever owns them.

**Fix.** Open.
