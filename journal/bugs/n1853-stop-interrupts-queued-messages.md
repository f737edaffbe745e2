# n1853. A stop interrupted queued WebSocket messages

**Found by:** an independent tester.

**Symptom:** A client pipelined a transaction of several slow statements over a WebSocket. After SIGTERM the later ones failed with `unavailable`, although the node had read them before the signal (O8).

**Cause:** The fix of [n1654](n1654-stop-interrupts-long-requests.md) counted a message only from its start, not while it waited on its stream.

**Fix:** A message counts as running from when it is queued. Cost: such messages can delay a stop by up to 5 minutes.

**Test:** `TestStopWaitsForTheQueuedMessagesOfASocket` in `internal/server/sqlapi`.
