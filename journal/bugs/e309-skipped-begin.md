# e309. Half a pipelined transaction commits after its BEGIN was skipped

**Found by:** an independent tester.

**Symptom:** A `BEGIN` was skipped because it followed a failure. The client answered that failure's ping, and the rest of its transaction committed alone.

**Cause:** Only the first failure sent a ping, so the pong proved nothing about the skipped `BEGIN`.

**Fix:** A skipped message that begins a transaction, or belongs to an open one, sends a ping of its own. The end of that transaction lifts the refusal. With a ping for every skipped message, a client that always has messages in flight would never be served again.

The ping still precedes its error. A client that reads only while it waits, as the Go driver does, would answer a later ping only after its next request, and the node cannot tell that from a pipelined one.

**Test:** `TestPongForAnEarlierFailureDoesNotAdmitTheRestOfATransaction` in `internal/server/hrana`.
