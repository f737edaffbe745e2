# a408. A replaced child went to another parent

**Found by:** an independent tester.

**Symptom:** A range revert with `skip` gave an order to the user who had reused its owner's id, if her order had also reused its id.

**Cause:** The order was staged as an update with an equal reference, which neither check of parents counted as restored.

**Fix:** A reverted update keeps no parent from returning. It is a conflict if children have left and joined its key, and the parent stays another row.

**Cost:** A revert of updates with `table` also follows that table's parents.

**Test:** `TestRangeRevertGivesNoReplacedChildToAnotherParent` in `internal/sqlite/undo`.
