# n2312. A write beside a failed end joined an abandoned transaction

**Found by:** an independent tester.

**Symptom:** The outermost `RELEASE` got `rate_limited`. An insert in one body with a failed or skipped `ROLLBACK TO` or `RELEASE` was acknowledged and never committed. So was one after an end that failed with `SQL_MANY_STATEMENTS` (P6).

**Cause:** A possible end admitted its whole request. The fix of [n2051](n2051-failed-rollback-to-clears-a-refused-end.md) kept the refusal only afterwards, and only for `SQLITE_ERROR`.

**Fix:** The session counts the boundaries that have run, and only such a one, or the repetition of the refused request, settles the refusal. Another request with a write and no `COMMIT` is refused. Cost: that holds even if its `RELEASE` would have succeeded, and as after any skipped end, the stream's transaction is then rolled back over HTTP.

**Test:** `TestWriteDoesNotRunBesideAnEndThatMayFail` in `internal/server/hrana`.
