# e303. A refused BEGIN opened a transaction

**Found by.** An independent tester.

**Symptom.** `BEGIN IMMEDIATE` got `unavailable`. A later INSERT was acknowledged, and vanished with the stream.

**Cause.** As [e302](e302-refused-insert-applied.md): the BEGIN had succeeded when its result was replaced.

**Fix.** `settleStatement` rolls back after any failed statement that began in autocommit mode. No cost.

**Test.** `TestRefusedBeginLeavesAutocommitMode`.
