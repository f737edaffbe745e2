# Connections, timeouts and the Hrana request path

Figures are from `make bench-sql` on a shared, heavily loaded 32-core VM, three alternating runs each.

## Writers queue before they take a connection

A commit invalidates every other connection's page cache. If each queued writer holds a connection, each transaction
starts with an empty cache. So a statement that is evidently a write waits first, then takes the previous writer's
connection. A deferred `BEGIN` is postponed until the next statement for the same reason. With 32 concurrent writers:

| Order | k txn/s | Connections |
|-|-|-|
| Connection, then lock | 8.5, 9.1, 9.8 | 32 |
| Lock, then connection (chosen) | 12.3, 10.6, 12.6 | 1 |

The cost: a session changes connection between statements, so `last_insert_rowid()`, `changes()` and `total_changes()`
are kept per session. `changes()` in a trigger was inexact until [n804](bugs/n804-changes-of-another-stream.md).
A connection with pragmas or temporary objects is closed with its session, not reset.

## A timeout that SQLite cannot ignore

SQLite checks for interruption between instructions. `instr`, `replace` and `LIKE` are quadratic within one, so a single
statement could hold a core, the write lock and the tenant's shutdown for hours. Lowering the maximum value length
enough to bound that would refuse ordinary blobs. Instead, one second after an ignored interruption, a watchdog makes the
connection's heap inaccessible; the fault becomes a panic, and the connection is discarded. It is disarmed once a commit
starts and never fires while the page store uses that memory. It covers running a statement, not compiling it.

| µs per request, from body to response | Point read | Four-statement write batch |
|-|-|-|
| Without the watchdog | 6.2, 5.9, 6.3 | 26.1, 25.1, 28.4 |
| With it (chosen) | 7.3, 6.4, 7.0 | 30.3, 32.1, 32.0 |

## Encoding

Requests are decoded with a lexer and validated element by element, so that a body of empty objects cannot allocate a
large structure for each. Rows are encoded from SQLite's memory into a pooled buffer. Reflection-based JSON was not
measured. In a profile of both requests before the watchdog, `sqlite3_step` with the commit took 25% of the CPU, decoding
18%, garbage collection 13% and the per-statement timeout context 8%. One timer per request would recover part of the last.

Cursors are buffered like pipelines, under the same size limit. Streaming would let a slow client hold a connection and
a snapshot, and would need a confirmation before the statement's outcome is known.
