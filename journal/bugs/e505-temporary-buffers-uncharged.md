# e505. Temporary files held memory outside every limit

**Found by.** An independent tester.

**Symptom.** Four statements with 200 sorts each grew a node by 1.4 GiB, of which 350 MiB were reserved.

**Cause.** Each temporary file kept up to 2 MiB in memory without a charge.

**Fix.** The buffers are charged to the connection. A file moves to disk if the charge is refused, or if the buffers would exceed a quarter of `sql_memory_limit`. The cost is disk I/O for such statements.

**Test.** `TestBuffersOfTemporaryFilesAreChargedAndBounded`.
