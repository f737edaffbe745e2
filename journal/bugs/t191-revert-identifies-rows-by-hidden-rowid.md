# t191. A revert confused rows that had used one hidden rowid

**Found by:** an independent tester.

**Symptom:** A commit emptied a table with a `TEXT` primary key and filled it in another order, and a later one deleted a row. A revert with `skip` brought that row back, and lost another that no commit had removed. With `merge_columns` and `values_only`, a new row got the former values of a deleted one, without a conflict.

**Cause:** Two images with one hidden rowid counted as an update, whatever their primary keys. `merge_columns` compared only the updated columns.

**Fix:** Images with different primary keys are staged as a deletion and an insertion, and each shares its conflict with the other image of its key. The primary key is always compared.

**Test:** `TestRevertFollowsPrimaryKeysAcrossHiddenRowIDs`, and `TestRevertCases`.
