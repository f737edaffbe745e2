# n206. A refused ROLLBACK loses later writes over HTTP

**Found by:** an independent tester, with the Rust driver.

**Symptom:** A `ROLLBACK` got status 429. The driver kept its baton, so its later writes joined the abandoned transaction, were acknowledged and vanished.

**Cause:** As [e301](e301-refused-transaction-end.md). Over HTTP, any node can refuse before it reads the body, and the owner need never hear of it.

**Fix:** The refusing node reads the body. If it would end an open transaction and keep its stream, the answer is status 200, with the refusal in each result and a mark on the baton. The owner applies the same table to the next request, through whichever node that comes. Telling the owner directly was rejected: it is unreachable in one of the cases.

Cost: these refusals are no longer status 429 or 503. An owner of an earlier release answers a marked baton with `STREAM_EXPIRED`.

The node does not mark a body above 64 KiB, one that waits for `100 Continue`, or a `COMMIT` whose text an earlier request stored. A `ROLLBACK` after those is covered. A request that reaches no node cannot be marked.

**Test:** `TestWritesOverHTTPNeverJoinATransactionWhoseEndWasRefused` in `internal/server/api`.
