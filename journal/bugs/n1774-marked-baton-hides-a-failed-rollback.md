# n1774. A marked baton hid a failed ROLLBACK

**Found by:** an independent tester.

**Symptom:** An insert above 64 KiB got `rate_limited`, and the `ROLLBACK` met a restart. The same insert, now meant for autocommit, was acknowledged and never committed (P6).

**Cause:** The owner did not consult the failure logs if the baton already had a mark.

**Fix:** It merges both, and an unread request replaces a mark that is no definite end. Cost: such a request can also need the call to the previous entry node.

**Test:** `TestMarkedBatonDoesNotHideAFailedRollback` in `internal/server/api`.
