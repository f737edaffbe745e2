# n2007. One tenant's unshipped transaction kept the log of all

**Found by:** an independent tester

**Symptom.** The store answered 503 to the segment uploads of one tenant, which committed 20 MB. Another tenant went on writing and was backed up. With a `max_log_bytes` of 64 MiB, the data directories of the node and both replicas reached about 800 MiB, all that was written (B13).

**Cause.** The owner and its replicas trim the log only below the first unshipped entry of any tenant. Backpressure counts only the records that are not released, so it does not see the rest.

**Fix.** From format 5 the transaction goes under the stream's prefix. See [A seal depends only on its stream](../seal-depends-only-on-its-stream.md).

**Test.** `TestUnshippedTransactionDoesNotKeepTheLogOfOtherTenants` in `test/lifecycle`.
