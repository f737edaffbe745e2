# n401. A refused conditional ROLLBACK let a write commit alone

**Found by:** an independent tester, in the fix of [e301](e301-refused-transaction-end.md).

**Symptom:** The Go driver ends a script's batch with a `ROLLBACK` that runs only after a failure. Once such a batch was refused inside a transaction, the next statement rolled that transaction back silently, and committed by itself.

**Cause:** `classifyBoundary` took every `ROLLBACK` for one that the client meant to run.

**Fix:** `addSteps` in `hrana/boundaries.go` counts a conditional `ROLLBACK` that follows a `COMMIT` as that commit, and one that follows another statement as a possible end. Cost: after the latter is refused, a different statement fails with `unavailable` until the client repeats the batch or ends the transaction.

**Test:** `TestRefusedConditionalRollbackLetsNoWriteCommitAlone` and `TestRefusedCommitWithAConditionalRollbackCountsAsACommit` in `internal/server/hrana`.
