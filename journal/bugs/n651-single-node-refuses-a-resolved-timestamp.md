# n651. A single node refuses a resolved timestamp for good

**Found by:** an independent tester.

**Symptom:** The store's clock was 60 s behind while a single node restarted and committed. An earlier timestamp, which had resolved, stayed refused after the correction (P3). That is a way around the fix of [e608](e608-resolved-timestamp-is-refused-later.md).

**Cause:** Without a peer the node started with the store's time. Its own earlier commits then seemed to come from a clock that was ahead, and got a range without `since`.

**Fix:** A starting node takes no time before the last confirmed one, unless independent clocks refute that (`base/clock/confirmation.go`).

**Test:** `TestResolvedTimestampStaysExactAcrossARestartWithAWrongClock`.
