# s70. In format 1, a commit with an uncertain time needs the store

**Found by:** a [review](../strictness-review.md) of the documents against the promises.

**Symptom:** Beside a node of the second release, a commit during both a clock fault and a store outage fails with `unavailable` after 5 s (C16, P6).

**Cause:** Format 1 cannot log an error bound, so the fix of [j9](j9-silent-clock-errors.md) stores the range before the commit.

**Fix:** None was possible beside that release. Each alternative breaks another promise, because any node may seal the log, and one of `8b00272` has no code that stores a range. This follows from its source; none was built.

| Design | If the owner is lost and that node seals |
|-|-|
| Commit without the range | A timestamp silently selects a wrong commit (P3) |
| Hide the bound in an entry that it ignores, such as a detach entry of no tenant | The same |
| Log an entry that it cannot decode | Failover and downgrade stop (O7, V2) |

A refusal without effect is the least harm.

**Closed** by the upgrade floor: no node writes format 1 any more, so every commit logs its error bound, and `appendAfterFlush` is deleted.

**Test:** `TestUncertainCommitLogsItsErrorBoundAndNeedsNoStore`.
