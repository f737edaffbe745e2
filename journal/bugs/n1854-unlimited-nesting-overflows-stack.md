# n1854. Nesting that SQLite does not limit overflows its stack

**Found by:** an independent tester.

**Symptom:** An `INSERT` whose every fourth row has a subquery runs with 3,000 rows, and fails with `SQLITE_INTERNAL` with 4,000. A chain of 300 triggers runs, and one of 990 fails. Plain SQLite runs the insert (K3).

**Cause:** Each change between constant and computed rows adds a level of recursion, and the stack of [n1651](n1651-multi-row-insert-overflows-stack.md) has 512 KiB.

**Fix:** Open. A build with a stack of 8 MiB ran 50,000 such rows. It was not kept, because a stack is charged only after its statement, so each running statement could use 8 MiB outside the memory budget, and more in Go's stack. The stack would have to be charged before it grows.

**Test:** `TestInsertThatMixesConstantRowsAndSubqueriesRuns` in `internal/sqlite/engine` is expected to fail.
