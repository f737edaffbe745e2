# n2543. A stop during a store outage exits with code 1

**Found by:** an independent tester.

**Symptom:** A node was stopped while the store did not answer. In 7 of 8 runs it exited with 1 instead of 6 (O3). Its log was kept.

**Cause:** The seal and the store client both time out after 15 s without progress, and only the client's error had a code.

**Fix:** A seal that times out gives `unavailable`. No cost is known.

**Test:** `TestStopWhoseSealTimesOutIsUnavailable` in `internal/server/node`.
