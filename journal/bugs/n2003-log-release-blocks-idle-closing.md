# n2003. After a restart, the release of the log kept idle databases from closing

**Found by:** an independent tester

**Symptom.** A node with `RLIMIT_NOFILE` 1,024 served 200 tenants without an error. After a clean restart, each read of the next 50 s waited 10 s and failed with `too many databases are in use`, although none was (P12, O8). It takes more recently written tenants than a sixteenth of the limit.

**Cause.** After a restart, the release of a tenant's log opens its database. It waited for descriptors while it held one of the eight checkpoint permits, and closing an idle database needed such a permit too.

**Fix.** A release that opens its database has permits of its own, and does not queue for one. Cost: after a restart, about 40 such releases start each second.

**Test.** `TestDatabasesBeyondTheDescriptorLimitOpenAfterARestart` in `test/lifecycle`.
