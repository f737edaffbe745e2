# e338. Concurrent dump imports took a node beyond its memory limit

**Found by.** An independent tester.

**Symptom.** Six dumps with statements of 24 MB took a node with a limit of 1 GiB to about 1,460 MiB.

**Cause.** An import reserved at most an eighth of the budget, but could use a whole `sql_memory_limit` and several copies of a statement.

**Fix.** It reserves what it can use. If that exceeds a quarter of the budget, it reserves just enough to run alone. The same six dumps peaked at 421 MiB. Cost: on a small node imports run one at a time, and wait while other work holds half of the budget.

**Test.** `TestConcurrentImportsFitTheMemoryThatTheyCanUse` checks the admission; the peak was measured on a real node.
