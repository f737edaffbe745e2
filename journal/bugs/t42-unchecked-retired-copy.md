# t42. The simulation did not check the removal of a created tenant's retired database

**Found by:** an independent tester, in a review of changed tests.

**Symptom:** None in the product. `unread_replacement` accepted that removal without any read of the backup.

**Cause:** The rule waited for a read of a snapshot's object. It exempted every tenant whose snapshot is in its manifest, also one with later commits.

**Fix:** For such a tenant, the rule requires a read of a segment, if one follows that snapshot.

**Test:** `TestRetiredDatabaseWithAnInlineSnapshotGoesOnlyAfterAReadOfASegment` in `internal/tools/simulation/invariant`.
