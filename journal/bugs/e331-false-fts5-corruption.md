# e331. An integrity check reported an intact FTS5 index as corrupt

**Found by.** An independent tester.

**Symptom.** `pragma_integrity_check` and `PRAGMA "quick_check"` gave `checksum mismatch` on a pooled connection.

**Cause.** The refresh of FTS5's cache depended on the statement's text.

**Fix.** The authorizer detects a check in any form, and the refresh is that of [e322](e322-integrity-check-corrupted-fts5.md).

**Test.** `TestPooledConnectionAnswersAsANewOne`.
