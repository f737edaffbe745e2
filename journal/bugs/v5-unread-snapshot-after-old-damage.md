# v5. `sync` confirmed a txid whose newest snapshot was corrupt and unread

**Found by:** an independent tester.

**Symptom:** A segment before the newest snapshot was reported as lost, and that snapshot was corrupt. One `sync` confirmed a txid that did not restore (B6, C3).

**Cause:** Old damage [holds no position](../history-scrub.md), although it may leave the latest point with one unread path.

**Fix, in part:** If a read reports a segment of the generation that ends at the newest snapshot, the position waits until the latest path has been read once. Older damage holds nothing. Cost: that wait, which grows with the database.

**Open:** The same hold after an audit was built, and removed: `TestAuditListsEveryLostPointOfAnEmptiedHistory` requires that the position advances then. The hold is only in memory. Damage that nothing has met can be excluded only by reading the snapshot for each `sync`.

**Test:** `internal/backup/fallback_test.go`. Its second test is expected to fail.
