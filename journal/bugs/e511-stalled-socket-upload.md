# e511. A stalled WebSocket upload has no timeout

**Found by:** an independent tester.

**Symptom:** An unfinished message kept its memory for as long as the socket was open.

**Cause:** The reader set no deadline.

**Fix:** A minute without progress inside a message closes the socket with code 1008. An idle socket has no deadline.

**Test:** `TestStalledMessageClosesTheSocketButIdlingDoesNot` in `internal/server/hrana`.
