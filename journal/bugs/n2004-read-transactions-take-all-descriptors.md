# n2004. One tenant's read transactions took all of a node's descriptors

**Found by:** an independent tester

**Symptom.** A tenant held 600 read transactions, each at another txid, across a checkpoint. With `RLIMIT_NOFILE` 1,024 the node accepted no connection, and another tenant's write timed out (P12).

**Cause.** A checkpoint creates an undo file, with two descriptors, for each txid that is being read. No share counted them.

**Fix.** Two txids of a database get an undo file of their own, and all others share one (see n2005). Readers thus hold at most five descriptors for each open database. Reserving the descriptors from the tenant's share was rejected: a refusal fails the checkpoint, so a read-only token could have stopped the tenant's writes (L3).

**Test.** `TestUndoFilesStayWithinTheDescriptorShare` in `test/lifecycle`.
