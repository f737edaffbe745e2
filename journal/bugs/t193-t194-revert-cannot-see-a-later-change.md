# t193, t194. A revert misses a later change

**Found by:** the builder (t193) and an independent tester (t194).

**t193:** A later write of the value that the mistake had set changes no byte, so no record names its row, and the revert overwrites it. Row counts show that some row of the table was written, but not which. Closing it needs the keys of such writes in the commit's summary, or a refusal whenever a later commit counts more updated rows than it changed.

**t194:** The scan of later commits follows only the reverted rows. If their parent was deleted and its id reused, they return under the new parent. Closing it needs that scan to follow the parents' keys too.

**Tests:** `internal/sqlite/undo/known_issues_test.go`, expected to fail.
