# n2007. One tenant's unshipped transaction kept the log of all (open)

**Found by:** an independent tester

**Symptom.** The store answered 503 to the segment uploads of one tenant, which committed 20 MB. Another tenant went on writing and was backed up. With a `max_log_bytes` of 64 MiB, the data directories of the node and both replicas reached about 800 MiB, all that was written (B13).

**Cause.** The owner and its replicas trim the log only below the first unshipped entry of any tenant. Backpressure counts only the records that are not released, so it does not see the rest.

**Fix.** Open, and not attempted. Counting those bytes would refuse every tenant's writes sooner. A fix has to ship the transaction under another key, as for n2008.

**Test.** `TestUnshippedTransactionDoesNotKeepTheLogOfOtherTenants` in `test/lifecycle` is expected to fail.
