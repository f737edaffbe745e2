# n206. A refused ROLLBACK loses later writes over HTTP

**Found by:** an independent tester, with the Rust driver.

**Symptom:** A `ROLLBACK` got status 429. The driver kept its baton, so its later writes joined the abandoned transaction, were acknowledged and vanished.

**Cause:** As [e301](e301-refused-transaction-end.md). Over HTTP, any node can refuse before it reads the body, and the owner need never hear of it.

**Fix:** The refusing node reads the body. If it may end an open transaction, the answer is status 200, with the refusal in each result and a mark on the baton. The owner applies the same table to the next request, through whichever node that comes. Telling the owner directly was rejected: it is unreachable in one of the cases. The first version missed the driver's real request: see [n404](n404-refused-rollback-with-a-close.md).

A refused request has no memory allowance, so a body above 64 KiB is only scanned (`hrana/envelope.go`) for its baton, its number of requests and a digest. That body, and one with SQL that only the owner has stored, is marked as of unknown effect: only the same body again, a `ROLLBACK` or a `BEGIN` runs next.

Cost: these refusals are no longer status 429 or 503. After a refusal of unknown effect, a transaction cannot go on with another statement. A refused body is scanned until its baton shows that no transaction is open. An owner of an earlier release answers a marked baton with `STREAM_EXPIRED`.

**Second fix, for requests that no node reads:** A restart of the entry node was enough: the Rust driver lost 3 of 3 acknowledged writes after a `ROLLBACK` that met one. Each process now logs the SQL requests that it fails (`hrana/failure_log.go`), under the most exact key it has:

| The node saw | Key |
|-|-|
| The baton, within 16 KiB: a refused token, a body that is too large, truncated or undecodable, a client that left | That baton |
| Statements, but no baton before the body broke off | Token and connection |
| Neither, as during `100 Continue` | Token |
| Part of a header, or it evicted the connection | Connection |

It copies the entries by baton or token to the owner, up to 50 a second for a tenant. The owner remembers which process and connection delivered each baton of a transaction, and consults both logs before the next request. A process that has ended, is closing its listener or is silent for 3 s counts as a failure. Batons are unchanged, and nodes of earlier releases ignore the new header, so the protection needs both nodes upgraded.

Rejected: counting the reset of an idle connection. HAProxy 2.6 with `http-server-close` reset 10 of 10 healthy connections. Keying refused tokens by connection would let a stranger end transactions through a shared balancer.

Cost: one call from the owner to the previous entry node, if a transaction changes its entry node or that node has logged a failure. Its latency was not measured. After such a failure, also one of another stream with the same key, a transaction can only end; that includes a statement above `max_request_bytes`. A refusal may wait 1 s for the start of its body and 3 s for its report, and that of a token 250 ms.

**Still open:** A request of which the logs have no trace when the next one arrives. It was lost or delayed before a node handled it, or a balancer gave it to another node that was down or could not report it. The owner and the delivering node then see the same requests as in a healthy transaction. So do they if a token other than the stream's is refused before its baton. With TLS, part of a header is not told from the closing alert, and counts as lost.

**Test:** `failed_requests_test.go` and `refused_end_test.go` in `internal/server/api`, `refused_body_test.go` in `internal/server/hrana`, and `lost_end_test.go` in `test/clients`, with the Rust, Go and JavaScript drivers. `TestWriteSurvivesARollbackThatReachesNoNode` is expected to fail, and shows the healthy run with the same bytes.
