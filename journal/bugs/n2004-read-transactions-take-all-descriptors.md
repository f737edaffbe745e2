# n2004. One tenant's read transactions took all of a node's descriptors (open)

**Found by:** an independent tester

**Symptom.** A tenant held 600 read transactions, each at another txid, across a checkpoint. With `RLIMIT_NOFILE` 1,024 the node accepted no connection, and another tenant's write timed out (P12).

**Cause.** A checkpoint creates an undo file, with two descriptors, for each txid that is being read. No share counted them.

**Fix.** Open. `writeUndoImages` could reserve the two descriptors from the tenant's share, whose checkpoint would then fail as in n2005. That change was not finished or tested.

**Test.** `TestUndoFilesStayWithinTheDescriptorShare` in `test/lifecycle` is expected to fail.
