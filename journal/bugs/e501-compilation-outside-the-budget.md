# e501. Compilation was outside the memory budget

**Found by.** An independent tester.

**Symptom.** Eight statements of 32 KB grew a node by over 800 MiB without a reservation.

**Cause.** The watchdog, which charges the heap and enforces the timeout, was armed only while a statement ran.

**Fix.** It is armed from the moment that a statement has a connection, or starts to open one. That covers the schema, compilation, descriptions and the engine's own queries. Only the rollback after an error is exempt. The cost: a schema that takes longer than `query_timeout` to parse needs a longer timeout.

**Test.** `TestCompilationIsChargedToTheMemoryBudget`.
