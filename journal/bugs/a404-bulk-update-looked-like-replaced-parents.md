# a404. A bulk update looked like replaced parents

**Found by:** an independent tester.

**Symptom:** After an update of more than 16,384 scattered parents, its revert and the undo of their children gave `foreign_key`.

**Cause:** With an incomplete list of rewrites, every changed row counted as replaced.

**Fix:** Unless the commit has both inserted and deleted rows, a row is the same if it has kept both its rowid and another followed key. If the followed key is the rowid or `WITHOUT ROWID` key, it is the same if the commit has only updates, and each has changed another row.

**Cost:** Such a commit is compared twice. For the second kind of key, one that also updates a row twice or without a change is still refused, since a swap of keys has the same counts. A commit of that size that swaps both keys of two rows is missed.

**Test:** `TestUpdateOfTooManyKeysToListReplacesNoParent` in `internal/sqlite/undo`.
