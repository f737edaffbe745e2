# e312. A refused PRAGMA took effect

**Found by.** An independent tester.

**Symptom.** `PRAGMA foreign_keys=OFF` with a surplus argument got `ARGS_INVALID`, and turned the keys off.

**Cause.** SQLite applies a pragma while it compiles it, before the arguments or even the end of the text are checked. Likewise, a refused ROLLBACK ended the refusal of a failed transaction's writes.

**Fix.** The authorizer suppresses an assignment at first. The statement is compiled again once it is known to be valid, which costs a second compilation. A transaction ends only after the arguments are bound.

**Test.** `TestRefusedPragmaHasNoEffect`, `TestRefusedRollbackDoesNotEndAFailedTransaction`.
