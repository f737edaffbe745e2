# n805. The console dropped a confirmed fork or restore

**Found by:** an independent tester.

**Symptom:** With 400 ms of latency, a fork or restore never started if the page was left just after its dialog was confirmed. The page showed nothing on return (K25).

**Cause:** A status call lies between the confirmation and the request. Leaving the page aborted it, before the attempt was recorded.

**Fix:** The attempt is recorded first, and the status call continues on another page of the console. If it finds that a second confirmation is needed, the record says that the action was not started. A reload within that round trip still ends the script; the page then reports an unknown outcome.

**Test:** `TestConfirmedActionStartsAfterThePageIsLeft` in `test/console`.
