# Assumption A3: a client ends its stream after a failed HTTP request

[n206](bugs/n206-refused-http-rollback.md) loses writes that join a transaction whose end was lost. [The one rule](one-rule-for-transactions.md) aborts the transaction whenever the owner learns of a failure, or cannot rule one out on the node that delivered the baton. This entry shows that the rest cannot be detected.

## Two executions

All nodes are healthy in both. A client sends `BEGIN` and `INSERT a` through one node, and gets the baton B.

| | Healthy | Faulty |
|-|-|-|
| 1 | The client closes its idle TCP connection. | The same |
| 2 | It computes for a second. | It sends `ROLLBACK` with B on a new connection. The network drops the SYN, and the client reports an error after a second. It keeps B. |
| 3 | It sends `INSERT b` with B on a new connection, as part of the transaction. | It sends the same bytes, meant for autocommit mode. |
| 4 | It sends `ROLLBACK`. Neither row may remain. | It takes `b` for committed. |

Through step 3, every node and the store receive the same bytes at the same times, so the owner answers both alike.

| Answer to step 3 | Breaks |
|-|-|
| Run it in the transaction | The faulty run loses `b`. |
| Commit it alone | The healthy run commits a write of a transaction that is rolled back (K8). |
| Refuse it | The healthy run fails, and so does every transaction over several HTTP requests (K2). |

Binding a transaction to one TCP connection would tell these two apart, but a proxy that answers the `ROLLBACK` with 502 and keeps its own connection gives the same pair. It would also refuse every client behind a balancer.

`TestWriteSurvivesARollbackThatReachesNoNode` in `internal/server/sqlapi` runs such a pair.

## Variants

If the `ROLLBACK` goes to a third node that is down, no node sees it, and the healthy run has that node down too.

The first version of this entry named two cases in which only the owner's view was the same. The review below settles them.

## Independent review

**Verdict: the pair stands. One variant was refuted, and is now detected.**

| A third node that cannot reach the owner gets | Verdict |
|-|-|
| A body that is too large, or one above 16 KiB with a refused token | Refuted. The node had read the signed baton, and its response precedes the client's next request, but it marked the baton only after reading the whole body. Now it marks every signed baton that it has read. The unread requests get no result; against a mock server the Rust driver reported that and took the new baton. `TestPartlyReadBodyMarksItsBatonIfTheOwnerIsUnreachable` failed before. |
| A truncated body, or a response that the client does not read | Stands. The client gives up without a response, so nothing orders its next request after what the node sees. Delay those bytes until step 3 is answered, and the run is the pair above. |
| Another token, before the baton has arrived | Stands, for every node: in the healthy run a stranger sends the same bytes, and must not end transactions. |

In the last two, the client got an HTTP error or no response, and used the baton again. The Hrana specification forbids that.

## Who breaks it

The Rust driver keeps its baton after a failed request, and so does the npm package `libsql`, which wraps it. `@libsql/client` and `@libsql/sqlite3` close the stream. A WebSocket is not affected, because its messages arrive in order or the socket ends. n206 stays a known issue for that driver.
