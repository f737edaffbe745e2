# n2621. A prepared RELEASE could not be repeated after two refusals

**Found by:** an independent tester, with the Rust driver, as a regression from the fix of [n2522](n2522-commit-follows-a-refused-release.md).

**Symptom:** A program repeated a `RELEASE` after `rate_limited`. One attempt was refused in its `describe`, another in its execution. The next failed with `unavailable`, and the transaction was lost, although a repetition is to run (K2).

**Cause:** Two different refusals erased the digest of the request, and since n2522 only that digest lets a `RELEASE` run.

**Fix:** A refusal that permits any end, such as that of a described `RELEASE`, leaves the digest of a stricter one. `COMMIT` and another `RELEASE` still fail.

**Test:** `TestPreparedReleaseCanBeRepeatedAfterRefusalsOfBothItsRequests` in `internal/server/hrana`.
