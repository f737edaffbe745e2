# n1904. A marked baton hid a refused RELEASE

**Found by:** an independent tester.

**Symptom:** An insert above 64 KiB and then the outermost `RELEASE` got `rate_limited`. The same insert, now meant for autocommit, was acknowledged and never committed (P6).

**Cause:** After [n1774](n1774-marked-baton-hides-a-failed-rollback.md), the first of two possible ends still kept the mark, and repeating that request cleared it.

**Fix:** Two different marks, neither a definite end, merge into that of a `RELEASE`. Cost: after two different refused bodies that are large or use stored SQL, neither can be repeated until the client ends the transaction or a savepoint.

**Test:** `TestMarkedBatonDoesNotHideAnotherRefusedEnd` in `internal/server/api`.
