# s182. A stop interrupts a call that waits for other work

**Found by:** a review of the fix of [n1654](n1654-stop-interrupts-long-requests.md).

**Symptom:** A move or verification that is queued behind other work is interrupted 5 minutes after SIGTERM (O8). It was not run on real processes.

**Cause:** A stop sees only the progress of the calls that it awaits, not that of a background job or a later call for which they wait.

**Fix:** Open; none was tried. Each queue would have to pass its holder's progress to its waiters.

**Test:** `TestStopWaitsForACallQueuedBehindWorkThatItDoesNotAwait` in `internal/server/api` is expected to fail. It models the queue, so a fix needs a test with the real one.
