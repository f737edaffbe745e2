# e502. Compilation ignored the timeout

**Found by.** An independent tester.

**Symptom.** A `CASE` with 150,000 constants kept a core after its client had gone, and blocked a move.

**Cause.** As [e501](e501-compilation-outside-the-budget.md).

**Fix.** The same. With a timeout of 2 s, the statement ended after 3.1 s.

**Test.** `TestCompilationEndsAtTheTimeout`.
