# a706. A stale listing makes an audit query report damage

**Found by:** an independent tester.

**Symptom:** Under stale listings, `damaged_objects` named objects that a merge or the expiry had deleted.

**Cause:** The readers took each listed key for an object that must exist, and did not ask the inventory whether it had been removed.

**Fix:** A reader omits an object that was missing before its read of the inventory and still is, if that inventory lacks it and `RemovedThrough` covers it. The order ensures that the inventory has the result of any merge of that object.

**Cost:** No further request.

**Status:** A removed object is still reported if only the last of the four listings names it, or before format 6, which has the inventory.

**Tests:** `stale_listing_test.go` in `internal/store/auditstore`.
