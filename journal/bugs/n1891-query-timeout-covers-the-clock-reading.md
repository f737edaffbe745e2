# n1891. The query timeout covers the reading of a replica's clock

**Found by:** an independent tester.

**Symptom:** With a `query_timeout` of 2 s and both replicas paused for 2.6 s, a write or `COMMIT` failed with `unavailable` (K12). Both succeeded in the previous release.

**Cause:** The fix of [j9](j9-silent-clock-errors.md) waits for a replica under the statement's deadline.

**Fix:** The timeout is suspended during that wait. The cost: without replicas a write is refused after 15 s, even if `query_timeout` is shorter.

**Test:** `TestQueryTimeoutExcludesTheReadingOfAReplicaClock`.
