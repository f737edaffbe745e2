# x13, x14. The console offered actions that could not succeed, and hid columns

**Found by:** an independent tester.

**Symptom:** An undo on a tenant whose name was reused, a fork to a deleted name by `support`, a comment after a query's semicolon, large blobs, the changes of a fork's first txid, an offered nearest time, a skipped local time and an expired session gave a raw or wrong cause. A long name pushed columns out of view, and Back lost the list's filters.

**Cause:** The page did not know these refusals, and matched the end of a query by a pattern. The boundary time of a range also belongs to the adjacent one. Names did not wrap, and only the fields held the filters.

**Fix:** `findRestoreRefusal` gives the cause for the restore button and every undo, and the other messages name theirs. A query is tokenized. A nearest point is offered as a txid, and the node resolves a boundary time. Names wrap, and the URL has the filters.

**Cost:** None.

**Test:** `TestDeletedTenantOffersOnlyWhatCanSucceed`, `TestTimeOnTheBoundaryOfALostRangeSelectsTheRestorableCommit`, `TestListsShowEveryColumnKeepTheirFilterAndStateWhatTheyLack`, and checks in the tests of x4, x8 and x9, in `test/console`.
