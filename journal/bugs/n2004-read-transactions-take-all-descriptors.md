# n2004. One tenant's read transactions took all of a node's descriptors

**Found by:** an independent tester

**Symptom.** A tenant held 600 read transactions, each at another txid, across a checkpoint. With `RLIMIT_NOFILE` 1,024 the node accepted no connection, and another tenant's write timed out (P12).

**Cause.** A checkpoint creates an undo file, with two descriptors, for each txid that is being read. No share counted them.

**Fix.** An undo file takes its descriptors from the tenant's share. Cost: beyond that share the tenant's checkpoint fails until readers end, with the effect of n2005.

**Test.** `TestUndoFilesStayWithinTheDescriptorShare` in `test/lifecycle`.
