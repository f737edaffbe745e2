# s15. The read rate of a past point hid a query timeout

**Found by.** The script of [e406](e406-timeout-reported-as-an-outage.md), in one run.

**Symptom.** A query of a past point reached `query_timeout` while its reads were delayed. It failed with `unavailable`, not `SQLITE_INTERRUPT` (K12).

**Cause.** The rate limiter refused a read at once if its delay would pass the query's deadline.

**Fix.** Only the limiter's own bound of 5 s refuses a read. The query now waits for its deadline.

**Test.** `TestDelayedReadEndsWithTheDeadlineOfItsCaller`.
