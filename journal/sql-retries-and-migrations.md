# Ineffective pragmas, repeated requests and pooled state

## Foreign keys during a table rebuild

`drizzle-kit push` sends `PRAGMA foreign_keys=OFF` on a stream that closes at once. Its later `DROP TABLE` cascaded, and
the tool printed "Changes applied". `prisma db push` through the libSQL adapter sends the pragma in the same way.

| Option | Verdict |
|-|-|
| Foreign keys off by default | Changes released behaviour, and leaves orphans instead |
| Carry the pragma over to the token's next streams | Turns enforcement off for the application that shares the token |
| Refuse every `DROP TABLE` that cascades | Breaks correct SQL |
| Fail `close` | The JavaScript driver ignores that result |
| Replace the pragma's own result when the request closes the stream | Chosen |
| Refuse the pragma in every transaction | Breaks Drizzle's `migrate`, which repeats it while keys are already off, and dumps sent as a batch. Chosen only when keys are on and one has an action. |

That was not enough for `libsql-client-go`: it keeps the stream open, closes it in a later request and ignores the
reply. Only the `DROP TABLE` can report that mistake, so the database remembers an unused pragma for 5 minutes and
refuses a drop that would change child rows. This is the one case in which a stream affects another. It can only cause
an error, and a read-only token cannot trigger it. A pragma whose stream also wrote something is not remembered,
because every correct migration looks like that.

### The guesses were replaced

Those refusals, and a later one that recognized a rebuild by table names such as `new_users`, failed both ways. Knex,
MikroORM, a copy named `users2` and a TEMP copy still lost child rows, while five tools' harmless migrations were refused.
No guess can work, because a rebuild differs from an intended cascade only by statements that have not been sent yet.

`DROP TABLE` now runs with enforcement off, which is what every tool gets from stock SQLite's default. Three details came
from trying it:

- A check for any orphan at commit would refuse rebuilds in a database that already has some. The counts before the drop
  and at the commit are compared instead.
- Dropping a child table with enforcement off keeps its deferred violations, which then fail the commit. A table without
  children is dropped with enforcement on.
- A `RELEASE` whose commit fails discards the changes and leaves SQLite's transaction open, so later writes could commit
  without them. That held for a full disk too. The engine now ends such a transaction.

## Half a transaction

The Hrana handler refused the writes after a failed transaction, but only for retryable errors, within one request, by a
script's first statement, and until any savepoint statement. The engine's session now compares its transaction state before
and after each failed statement, which needs no list of error codes and covers scripts and later requests.

## Page caches of idle streams

24 idle streams with `cache_size=-20000` used their tenant's whole share of memory. `sqlite3_db_release_memory` cannot help,
because a connection's heap never shrinks. Ignoring `cache_size` would slow its users, and 200 default caches are as large.
A callback that reclaims at a refusal would close connections under another one's heap lock. Instead, a session whose
only state is settings parks its connection in the idle budget, and repeats the pragmas if it was closed. A session with a
temporary table or a transaction still holds its reservation.

## Stale batons

A used baton and an expired one both gave `STREAM_EXPIRED`, so a repeated `COMMIT` was reported as rolled back.
Answering `outcome_unknown` for every stale baton is safe, but an ordinary timeout or move would no longer be retryable.
A node now remembers the batons that expired unused. For a baton of another process it cannot know, so it judges the
request: the baton has a bit for an open transaction, and a single statement inside one cannot have committed. Caching
replies would give the true outcome, but not across a restart, and would hold up to 32 MiB for each stream.

The same reading found three more: a script that met `SQLITE_BUSY` after a commit, a batch that did, and a pipeline whose
`BEGIN IMMEDIATE` or first write was refused while its later writes committed.

## State in pooled connections

Listing the statements that leave state had missed `PRAGMA temp.user_version`. The engine now asks SQLite after each
statement whether the temporary database is open. `Conn.ReadOnly` looked right for that, but its second result is
inverted, which made every connection stateful; `Conn.Filename` works. A test compares the next session with a new
connection after every pragma and a list of statements. It found a leak that I had guessed SQLite handles: FTS5 keeps a
`rank` option after `ROLLBACK`.

## Cost

`BenchmarkPipeline` in µs, old and new alternately, on a machine with a load of 20. Allocations did not change.

| | Old | New |
|-|-|-|
| read | 8.9, 9.1, 8.5 | 8.6, 10.9, 9.1 |
| write | 37.1, 46.1, 41.7 | 37.8, 46.2, 40.5 |

## Error codes

libsql-server reports invalid SQL as `SQL_PARSE_ERROR`, `SQL_INPUT_ERROR` or `SQLITE_UNKNOWN`. The specification leaves
codes to the server and our released manual promises SQLite's primary code, so `SQLITE_ERROR` stays. Exact `rows_read`
needs counters that only libSQL's fork of the virtual machine has.
