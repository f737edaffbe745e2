# n1854. Nesting that SQLite does not limit overflows its stack

**Found by:** an independent tester.

**Symptom:** An `INSERT` whose every fourth row has a subquery runs with 3,000 rows, and fails with `SQLITE_INTERNAL` with 4,000. A chain of 300 triggers runs, and one of 990 fails. Plain SQLite runs the insert (K3).

**Cause:** Each change between constant and computed rows adds a level of recursion, and the stack of [n1651](n1651-multi-row-insert-overflows-stack.md) had 512 KiB.

**Fix:** The stack has 4 MiB. A first build with a larger stack was not kept, because a stack was charged only after its statement. Now the watchdog's sample, which charges the heap every 10 ms, also probes the stack at each power of two. It charges four times that depth, since Go's stack measured about twice SQLite's, and is copied when it grows.

7,000 changes now run, and 8,000 fail with `SQLITE_INTERNAL`. The native SQLite 3.53.4, with the default stack of 8 MiB, ran 5,000 and crashed with 7,000. Chains of triggers, cascades and common table expressions end at SQLite's own limits.

Cost: 3.5 MiB more address space for each connection, which counts as memory only with `vm.overcommit_memory=2`. Heaps no longer use transparent huge pages, which would make the unused stack resident. An import's stack is outside its memory limit, as before.

**Test:** `TestInsertThatMixesConstantRowsAndSubqueriesRuns`, `TestChainOfTriggersAtTheDepthLimitRuns` and `TestDeepStackIsChargedWhileItsStatementRuns` in `internal/sqlite/engine`.
