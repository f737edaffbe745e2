# n206. A refused ROLLBACK loses later writes over HTTP

**Found by:** an independent tester, with the Rust driver.

**Symptom:** A `ROLLBACK` got status 429. The driver kept its baton, so its later writes joined the abandoned transaction, were acknowledged and vanished.

**Cause:** As [e301](e301-refused-transaction-end.md). Over HTTP, any node can refuse before it reads the body, and the owner need never hear of it.

**Fix:** The refusing node reads the body. If it may end an open transaction, the answer is status 200, with the refusal in each result and a mark on the baton. The owner applies the same table to the next request, through whichever node that comes. Telling the owner directly was rejected: it is unreachable in one of the cases. The first version missed the driver's real request: see [n404](n404-refused-rollback-with-a-close.md).

A refused request has no memory allowance, so a body above 64 KiB is only scanned (`hrana/envelope.go`) for its baton, its number of requests and a digest. That body, and one with SQL that only the owner has stored, is marked as of unknown effect: only the same body again, a `ROLLBACK` or a `BEGIN` runs next.

Cost: these refusals are no longer status 429 or 503. After a refusal of unknown effect, a transaction cannot go on with another statement. A refused body is scanned until its baton shows that no transaction is open. An owner of an earlier release answers a marked baton with `STREAM_EXPIRED`.

**Still open:** A baton cannot be marked unless a node reads it. That leaves a request that reaches no node, has an invalid token, exceeds `max_request_bytes`, or is refused while it waits for `100 Continue`. Asking for the last kind's body would make a node receive what it has refused, and `test/cluster/fork_share_test.go` requires the early refusal. A write is lost only if the client keeps the baton and sends no `ROLLBACK`. An ordinary restart of the entry node is enough: such a client lost 4 of about 17,400 transactions under kills and restarts, three of them provably in this way. Not tried: the owner could end a transaction whose next request comes through a later process of the same entry node. That would not cover a client behind a balancer.

**Test:** `TestWritesOverHTTPNeverJoinATransactionWhoseEndWasRefused` and `TestWritesDoNotJoinATransactionWhoseLargeEndWasRefused` in `internal/server/api`, and `refused_body_test.go` in `internal/server/hrana`. `TestWriteSurvivesARollbackThatWasRefusedUnread` is expected to fail.
