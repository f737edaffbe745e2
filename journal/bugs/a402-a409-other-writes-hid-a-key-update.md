# a402, a409. Other writes hid the update of a key

**Found by:** an independent tester.

**Symptom:** A revert with `skip` deleted or doubled a row whose key was updated, if the commits also replaced another row (a402) or filled the former key (a409).

**Cause:** A key update was inferred from a deletion, an insertion and a difference of row counts. A replaced key cancels that difference, and a refilled one leaves no deletion.

**Fix:** A commit with a replaced key may have moved rows, unless each of its updates belongs to a row that has kept its key. A range compares every commit that updates the table. Hidden rowids follow the same rule.

**Cost:** More rows have one outcome: those of a commit that replaces one row and updates another twice, or that inserts, deletes and updates too many keys to list.

**Test:** `key_moves_test.go` in `internal/sqlite/undo`.
