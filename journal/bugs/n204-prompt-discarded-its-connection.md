# n204. The SQL prompt discarded pragmas and temporary tables after each entry

**Found by.** An independent tester.

**Symptom.** `PRAGMA query_only=ON`, `PRAGMA foreign_keys=OFF` or a temporary table was acknowledged, and the next entry ran without it. A `DELETE` then removed rows that it should not have.

**Cause.** The prompt closed its stream after every entry outside a transaction, so that it could not expire.

**Fix.** The prompt keeps one stream, which survives idling unless it holds a temporary table. If the stream is lost, the entry fails and the prompt says what is gone before it opens another. Cost: that one failed entry.

**Test.** `TestPromptKeepsItsConnectionBetweenEntries`.
