# n402. The prompt committed the lines after a failed BEGIN

**Found by:** reading, and shown by an independent tester.

**Symptom:** `BEGIN IMMEDIATE;`, `DELETE FROM t;` and `ROLLBACK;` were pasted as three lines while the write lock was busy. The table was emptied.

**Cause:** A node refuses writes after a failed `BEGIN` only within the same request, and the prompt sends each entry by itself.

**Fix:** If an entry fails, its text would have left a transaction open, and none is open, the prompt runs no SQL until an entry ends that transaction or starts with `BEGIN`. Discarding the pasted input was rejected, since a slow terminal delivers the rest later. Cost: a mistyped `BEGIN` needs a `ROLLBACK` or another `BEGIN`.

**Test:** `TestPromptRunsNothingOfATransactionThatDidNotBegin` in `test/cli`.
