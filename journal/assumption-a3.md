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

`TestWriteSurvivesARollbackThatReachesNoNode` in `internal/server/api` runs such a pair.

## Variants

If the `ROLLBACK` goes to a third node that is down, no node sees it, and the healthy run has that node down too.

In two cases a third node does see something, so only the owner's view is the same:

- It is cut off from the owner, and the body is truncated or too large, so it can neither report the failure nor mark the baton. To exclude that, the owner would have to abort every transaction while any node is unreachable.
- It refuses another token before the baton has arrived. The healthy run has a stranger's request there, which must not end transactions.

In each, the client got an HTTP error or no response, and used the baton again. The Hrana specification forbids that.

## Who breaks it

The Rust driver keeps its baton after a failed request, and so does the npm package `libsql`, which wraps it. `@libsql/client` and `@libsql/sqlite3` close the stream. A WebSocket is not affected, because its messages arrive in order or the socket ends. n206 stays a known issue for that driver.
