# One rule for refused transactions

## Problem

After a refused request, a node guessed from SQL text what the client had meant, and what its next request meant. The table in the manual had eight rows and a paragraph of exceptions. 47 bugs had this cause, 18 of them in earlier fixes. Two were open: `COMMIT` ran after a `ROLLBACK TO` that no node had read ([c4](bugs/c4-commit-follows-an-unread-rollback-to.md)), and `get_autocommit` was true while writes failed ([r81](bugs/r81-autocommit-while-writes-fail.md)).

## Design

A refused or possibly lost request, or an error that rolls back, aborts the transaction. The state is in the engine's session (`failed_transaction.go`), for both transports. A node that refuses before the session marks the baton or logs the failure, as before, but records no kind of statement and no digest.

| Option | Verdict |
|-|-|
| Keep the table, and add rows for c4 and r81 | Each earlier row moved the boundary. |
| Only an end that reaches the session clears the state | Rejected by reading the drivers. `database/sql` and Knex send nothing after a failed `COMMIT` or `ROLLBACK`, and keep the connection, which would fail for good. |
| A refused request with only a `COMMIT` or `ROLLBACK` counts as one that arrived, and rolls back | Chosen. It reads the text, but asks only what the request is, not what the client intends. A failure that is only logged always aborts: the client got no result, and `get_autocommit` could not tell it of the end. |
| No conditional `ROLLBACK` clears the state | A self-contained batch (`BEGIN`, statements, `COMMIT`, conditional `ROLLBACK`) would leave a long-lived stream aborted. |
| Every one clears it | The Go driver appends one to each script. A repeated script would then commit without the rest of its transaction. |
| It clears the state only if its request began the transaction | Chosen. |
| Later statements repeat the first error's code | `rate_limited` or `SQLITE_BUSY` invite a repetition of the statement, and r81 showed a constraint error on an unrelated table. They now get `TRANSACTION_ABORTED`. |

SQL text is still read in two places that decide no commit: which pipelined WebSocket messages belong to a failed `BEGIN`, and when a stream whose session is lost may start again.

A stream that ends, by `transaction_timeout`, a move or a discarded connection, is outside the rule: its `ROLLBACK` fails, as before.

Two mistakes of the first version were found by reading it again, and have tests: a `ROLLBACK` with a surplus argument dropped a WebSocket's mark, and `get_autocommit` beside an end that the session itself refused reported a transaction that was then rolled back.

A tester found a third with `@libsql/sqlite3` over HTTP, which queues statements without reading results. After a refused `COMMIT`, the refusal of the next `BEGIN` had status 200, so the driver went on, and one `INSERT` committed alone: 46 of 144 transactions at `tenant_request_rate: 25`, against none of 221 on 0.4. That refusal is an HTTP error again, like any outside a transaction: none of 207. Over a WebSocket the same program commits half transactions on both releases, because it sends them after it has read the failure of their `BEGIN`.

## Beside release 0.4

The two marks are values that 0.4 reads as "unread, needs a rollback" and "refused `ROLLBACK`". Every mark of 0.4 aborts. A failure report keeps the fields that 0.4 needs, as constants. An owner of 0.4 takes a marked WebSocket message for one of a lost stream, so those statements get `STREAM_EXPIRED` until the end.

Four real nodes, two of each release, ran random transactions for 45 s at `tenant_request_rate: 8`, on both transports and all four pairs of entry node and owner. Over HTTP, 8% of the requests had an invalid token. Each of the eight tenants had exactly its acknowledged rows, after 1,274 refusals in all. That script is not in the repository.

## Cost

- A client repeats the transaction where it could repeat one statement or a `COMMIT`. That includes `SQLITE_BUSY`, after which SQLite would continue.
- A transaction whose previous entry node has stopped cannot commit through another one.
- Every refusal in a transaction is now logged, so under overload more requests of forwarded transactions make the owner ask their entry node. That was not measured.
- `BenchmarkPipeline` in µs, alternately, at a load of 36, with unchanged allocations: read 11.8, 10.1, 13.1 before and 11.7, 11.2, 10.7 after; write 43.4, 46.8, 42.4 before and 44.3, 46.3, 44.1 after.

The change removed 826 lines of source and added 436; of tests, 587 and 450.

## Rules in detail

A transaction is **aborted** if a request in it is refused or may have been lost, or if an error rolls it back. Then:

- Statements fail with `TRANSACTION_ABORTED`, and `get_autocommit` answers false.
- `ROLLBACK` succeeds and ends that state. `COMMIT` ends it too, and fails. So does a request with only one of them that is refused in a result. On a stream that has timed out or was lost in a move, `ROLLBACK` fails too.
- An end that depends on earlier steps of a batch, such as the `ROLLBACK` that the Go driver appends to a script, counts only if its request began the transaction.

Over HTTP, a temporary refusal in a transaction has status 200, with the error in each result, for at most 4,096 requests, and a new baton.
After an HTTP error or a lost response, send `ROLLBACK` or drop the baton (assumption A3).
A request may have been lost if the node that answered the previous one has since stopped, become unreachable or evicted the connection,
or if one with the same token failed before its baton was read. A transaction may use any connections and nodes;
each change of node costs one call from the owner to the previous node.
