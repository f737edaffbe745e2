# n1652. A committed cursor was reported as unauthorized

**Found by:** an independent tester.

**Symptom:** A batch that was sent as a WebSocket cursor waited for the write lock while its token expired. It committed, and its fetch failed with `unauthorized`, which drivers report for the whole batch (C1).

**Cause:** The fix of [e504](e504-cursor-outlives-token.md) exempted a refused token from `outcome_unknown`.

**Fix:** Every failed fetch of a batch with a write gives `outcome_unknown`. Cost: the refusal of the token shows only in the message.

**Test:** `TestRefusedFetchOfACommittedCursorHasAnUnknownOutcome` in `internal/server/sqlapi`.
