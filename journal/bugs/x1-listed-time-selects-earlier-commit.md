# x1. A time from the console's lists selected an earlier commit

**Found by:** an independent tester.

**Symptom:** A time that was copied from the commit list or the marks into the point field selected an earlier commit.

**Cause:** Each caller chose between two formatters, one of which cut times to seconds.

**Fix:** One formatter keeps every digit of any time that a node has sent.

**Cost:** Longer times in tables and receipts.

**Test:** `TestListedTimesSelectTheirCommitsAcrossMidnightAndDaylightSaving` in `test/console`.
