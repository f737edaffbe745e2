# v16, a204, a205, a206. Statements commit alone after a refused BEGIN

**Found by.** An independent tester, with `@libsql/sqlite3` over a WebSocket at `tenant_request_rate`.

**Symptom.** Half transactions. The driver sends each queued statement whatever the result of the previous one.

**Cause.** Only the messages that were sent before the client could read the refusal were refused with it. The same held over HTTP for a `BEGIN` that the owner refused in a result: at the audit rate (a204), after a crash of the former owner (a205), or during a move (a206).

**Fix.** `hrana/refused_begin.go`. A request that is only a `BEGIN`, and that the service refuses, is answered as a success and begins an aborted transaction. Its first statement gets the refusal. If the session has closed meanwhile, the request fails as a whole.

| Option | Verdict |
|-|-|
| Fail the `BEGIN`, and refuse writes until an end | Knex sends no `ROLLBACK` after a failed `BEGIN`, so its connection would fail for good. |
| The same for a limited time | A guess in both directions |
| Close the socket | The driver never opens another. |
| Report the refusal at the next statement | Chosen. Every driver already handles a transaction that is aborted just after it began. |

`SQLITE_BUSY` still fails the `BEGIN`, as in SQLite. So does a refused script that has further statements, and a refused `SAVEPOINT`.

**Cost.** A refused `BEGIN IMMEDIATE` looks successful without holding the lock. Its result has no `replication_index`.

**Test.** `TestStatementsAfterARefusedBeginNeverCommit`, `TestBeginThatTheOwnerRefusesAbortsItsTransactionOverHTTP`.
