# n2008. One tenant's unshipped transaction blocked the failover of all

**Found by:** an independent tester

**Symptom.** The store answered 503 to the segment uploads of one tenant, which committed 10 MB. Its node then crashed. Another tenant of that node, whose commits were all published, had no owner 40 s later (O7). After a small commit instead, it answered in 3 s.

**Cause.** A seal uploads the unshipped transactions of every tenant first, and no tenant is claimed before the seal.

**Fix.** From format 5 the transaction goes under the stream's prefix. See [A seal depends only on its stream](../seal-depends-only-on-its-stream.md).

**Test.** `TestUnshippedTransactionDoesNotBlockTheFailoverOfOtherTenants` in `test/lifecycle`.
