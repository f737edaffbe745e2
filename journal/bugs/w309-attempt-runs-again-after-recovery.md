# w309. An attempt runs again after a recovery

**Found by:** an independent tester.

**Symptom:** A repeated in-place restore with the same attempt id ran a second time, and removed a later row.

**Cause:** The mirror did not copy `attempts/`.

**Fix:** It copies them before it commits new pieces or a recent manifest, from a listing that starts after it has read those. A periodic copy was rejected: clients repeat exactly the calls of the last seconds.

**Cost:** One listing of `attempts/` for each round with new commits, shared by concurrent rounds. Its duration adds to the lag: one request for each 1,000 records of the last 7 days. While the source's listings lag or fail, a record can still arrive after its commit: holding the commits back would lose more.

**Tests:** `TestMirrorHasTheRecordOfAnAttemptBeforeItsCommits`, and `TestMirrorHasTheRecordOfAnAttemptThatAStaleListingOmits`, which is expected to fail.
