# e515. The search for orphans ignored the timeout

**Found by.** An independent tester.

**Symptom.** A foreign key on a slow generated column made `DROP TABLE` keep the write lock indefinitely.

**Cause.** As [e501](e501-compilation-outside-the-budget.md).

**Fix.** The same. The search now runs at the commit ([e323](e323-rebuild-commits-orphans.md)).

**Test.** `TestSearchForOrphansEndsAtTheTimeout`.
