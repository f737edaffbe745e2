# t260. A reverted parent took the children of another row

**Found by:** the property test for t194.

**Symptom:** The reverted commits deleted a parent and gave its id to a new row, which later got children. The revert brought the former parent back, and those children referred to it.

**Cause:** A diff shows the two parents as one updated row, and the check of foreign keys asked only whether a parent exists.

**Fix:** If the reverted commits passed a referenced key to another row, the scan also follows the children's columns, and the parent is a conflict. A revert writes such a row as a deletion and an insertion, because reverting the revert had the same fault.

**Test:** `TestRevertedRowsKeepTheirParents` and `TestRevertGivesNoRowToAnotherParent` in `internal/sqlite/undo`.
