# n2004. One tenant's read transactions took all of a node's descriptors

**Found by:** an independent tester

**Symptom.** A tenant held 600 read transactions, each at another txid, across a checkpoint. With `RLIMIT_NOFILE` 1,024 the node accepted no connection, and another tenant's write timed out (P12).

**Cause.** A checkpoint creates an undo file, with two descriptors, for each txid that is being read. No share counted them.

**Fix.** Open.
