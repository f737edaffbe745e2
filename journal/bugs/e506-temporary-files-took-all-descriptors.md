# e506. Temporary files took all of a node's descriptors

**Found by.** An independent tester.

**Symptom.** Three statements with 160 sorts each kept a node from accepting connections.

**Cause.** A temporary file on disk reserved no descriptor.

**Fix.** Each reserves one from its tenant's share, which is separate for read-only access. The cost: a statement beyond the share fails with `rate_limited`.

**Test.** `TestTemporaryFilesCannotTakeAllDescriptors`.
