# e405. Statements failed after a restore to another text encoding

**Found by.** An independent tester.

**Symptom.** After a reset or an in-place restore, cached statements kept failing, and `hex('a')` used the old encoding.

**Cause.** As [e337](e337-outdated-text-encoding.md).

**Fix.** The same. A stream keeps its pragma settings on the new connection.

**Test.** `TestReplacementWithAnotherEncodingReplacesConnections`.
