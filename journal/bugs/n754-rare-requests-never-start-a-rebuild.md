# n754. A file that cannot be opened is never rebuilt for a client with rare requests

**Found by:** an independent tester.

**Symptom:** As in [e135](e135-unopenable-file-is-not-rebuilt.md), but with one request every 65 s, each request failed (C8).

**Cause:** Only requests repeated the open, and a failure was forgotten after 60 s.

**Fix:** The database repeats a failed open itself, after 1 s and then at doubling intervals. Each attempt now tries the existing files first, so files that work again are not replaced, and none are replaced in a store outage.

**Test:** `TestDatabaseIsRebuiltAfterASingleFailedRequest` and `TestDatabaseWhoseFilesWorkAgainIsNotRebuilt` in `test/lifecycle`.
