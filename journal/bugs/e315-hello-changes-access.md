# e315. A hello with another access level ends the used streams

**Found by:** an independent tester.

**Symptom:** After a read-write token replaced a read-only one, each used stream failed for good.

**Cause:** A baton's checksum includes the access level.

**Fix:** A socket's portable baton is accepted at either level, and continues on a new session with the new level.

**Test:** `TestPortableStreamSurvivesAChangeOfTheAccessLevel` in `internal/server/hrana`.
