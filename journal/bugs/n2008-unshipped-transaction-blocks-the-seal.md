# n2008. One tenant's unshipped transaction blocked the failover of all (open)

**Found by:** an independent tester

**Symptom.** The store answered 503 to the segment uploads of one tenant, which committed 10 MB. Its node then crashed. Another tenant of that node, whose commits were all published, had no owner 40 s later (O7). After a small commit instead, it answered in 3 s.

**Cause.** A seal uploads the unshipped transactions of every tenant first, and no tenant is claimed before the seal.

**Fix.** Open, and not attempted. `sealer.uploadSegments` must finish before the seal, which voids whatever it does not reference. The seal would have to store the transaction outside the tenant's prefix. Restores, compaction, collection and the orphan sweep would then have to handle such a segment, which needs a new format. Sealing without the transaction would lose an acknowledged write.

**Test.** `TestUnshippedTransactionDoesNotBlockTheFailoverOfOtherTenants` in `test/lifecycle` is expected to fail.
