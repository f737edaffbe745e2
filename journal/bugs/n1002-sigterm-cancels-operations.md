# n1002. SIGTERM cancels asynchronous operations

**Found by:** an independent tester, in the fix of [e125](e125-sigterm-interrupts-requests.md).

**Symptom:** A node stopped within a second of the signal and abandoned an in-place restore, whose client learned no outcome. The same call without `Prefer: respond-async` was finished. The CLI and the console always send that header.

**Cause:** A stop waited for calls, and an asynchronous call ends with its 202.

**Fix:** An operation counts as a running call until it has finished, with that call's time limit. During a stop it counts for one more second, in which its client polls the result. The cost: a stop waits for operations as long as for calls.

**Test:** `TestStoppingNodeFinishesAnOperationAndReportsItsResult` in `test/lifecycle`.
