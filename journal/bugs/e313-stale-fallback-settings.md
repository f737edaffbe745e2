# e313. A recovered stream returns to its earlier pragmas

**Found by:** an independent tester.

**Symptom:** `PRAGMA foreign_keys=ON` inside a transaction was forgotten when the stream recovered from a move, and an orphan committed.

**Cause:** The stream continued from its last baton before `BEGIN`.

**Fix:** Inside a transaction, each reply to the socket's node has a fallback baton with the current settings and counters. It is a header, which an earlier release ignores.

**Test:** `TestLostStreamRecoversWithItsLatestSettings` in `internal/server/hrana`.
