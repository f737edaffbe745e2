# s11. An in-place restore of a published point gave `not_backed_up`

**Found by.** The long fault campaign, twice.

**Symptom.** The error named the tenant's latest txid, whose upload was delayed, and not the requested one (C15).

**Cause.** The list of changed pages waits for the latest commit, and passed on the error of that wait.

**Fix.** It gives `unavailable`, like the restore's other waits. No cost.

**Test.** `TestInPlaceRestoreOfAPublishedPointIsUnavailableWhileItsUndoPointIsUnpublished`.
