# e311. A write that got RESPONSE_TOO_LARGE committed

**Found by.** An independent tester.

**Symptom.** An INSERT whose `RETURNING` columns did not fit in the response failed, but its trigger's row committed.

**Cause.** The encoder kept the error until the first row. Without a row, the engine saw a success.

**Fix.** `RowWriter.WriteColumns` returns the error, and the engine rolls the transaction back. No cost.

**Test.** `TestWriteWhoseColumnsAreRefusedIsRolledBack`.
