# n206. A refused ROLLBACK loses later writes over HTTP

[The one rule](../one-rule-for-transactions.md) has replaced the table below, and the rest is [assumption A3](../assumption-a3.md).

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

It copies the entries by baton or token to the owner, up to 50 a second for a tenant. The owner remembers which process and connection delivered each baton of a transaction, and consults both logs before the next request. A process that has ended, is closing its listener or is silent for 3 s counts as a failure. Nodes of earlier releases ignore the new header, so the protection needs both nodes upgraded.

Rejected: counting the reset of an idle connection. HAProxy 2.6 with `http-server-close` reset 10 of 10 healthy connections. Keying refused tokens by connection would let a stranger end transactions through a shared balancer.

Cost: one call from the owner to the previous entry node, if a transaction changes its entry node or that node has logged a failure. Its latency was not measured. After such a failure, also one of another stream with the same key, a transaction can only end; that includes a statement above `max_request_bytes`. A refusal may wait 1 s for the start of its body and 3 s for its report, and that of a token 250 ms.

**Third fix, for failures that a node saw and then dropped:** A failure with an invalid token was logged under no sender, so 32,768 later ones evicted it without a trace. Reports beyond 50 a second were dropped, and so was one that did not reach the owner. Both bounds existed because a node could not tell a real baton from a forged one.

A transaction's baton now has its sender, signed with the token keys for its id and tenant (`hrana/baton_signature.go`). A failure with such a baton is logged under that sender, so its eviction stops that sender's transactions. It is always reported, as is one without a baton whose token is the admin's or the tenant's; the rate limits only the refreshing of the route. If the report fails and the body was read whole, the answer has a marked baton, whatever the refusal was.

Rejected: a Bloom filter of evicted keys, whose false positives would let a stranger's requests stop any long transaction.

Cost: an HMAC for each response inside a transaction, and 22 more characters in its baton, which earlier releases skip. The refusal of a token with such a baton may wait 3 s for its report, and has status 200 with `unauthorized` in each result if that fails.

**No fix is possible for the rest.** A client sends `BEGIN`, `INSERT a`, and later `INSERT b`, the last with the baton B. In run 1 it sends nothing in between, and `ROLLBACK` afterwards: `INSERT b` must succeed (K2) and must not commit (K8). In run 2 it sends a `ROLLBACK` with B in between, gets an error, and keeps B: `INSERT b` must commit or fail (P6). No answer suits both, and in each case below the owner and the node that delivered B have received the same bytes in both runs.

| In run 2, the `ROLLBACK` | Run 1 has instead | Asking more nodes |
|-|-|-|
| Is lost, or delayed until after `INSERT b` | Nothing | None has seen it |
| Goes to a third node that is down | That node down | It cannot answer, and refusing would end every transaction while any node is down (O7) |
| Goes to a third node that is cut off from the owner, and is truncated or too large | The same partition | As above. A client that has left gets no marked baton |
| Is refused unread by a node of an earlier release | The same mixed cluster | That node keeps no record, and refusing would end transactions throughout an upgrade (V2) |
| Has another token, and is refused before its baton arrives | A stranger's request with that token | Each has seen the same; refusing would let anyone end transactions (K19) |

One part of the third row is a choice rather than a necessity: a body above `max_request_bytes` is not read to its end for a marked baton.

**Test:** `failed_requests_test.go`, `refused_end_test.go` and `unread_end_test.go` in `internal/server/sqlapi`, `refused_body_test.go` and `baton_signature_test.go` in `internal/server/hrana`, and `lost_end_test.go` in `test/clients`, with the Rust, Go and JavaScript drivers. `TestWriteSurvivesARollbackThatReachesNoNode` is expected to fail, and shows both runs.
