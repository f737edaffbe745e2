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

## Rules in detail

The URL is `http(s)://NODE/db/TENANT/`. **Keep the trailing slash**: without it `@libsql/client` drops the tenant name.
The token is a tenant token or the admin token. A browser needs its origin in `cors_allowed_origins`, except for a WebSocket. `/db/TENANT@POINT/` reads a past point.
A query parameter whose value starts with a digit is refused as a mistyped point, except for options of drivers such as `tls` and `timeout`.

The dialect is SQLite 3.54 with FTS5, JSON, R-Tree and the math functions, but without FTS3, FTS4 and `dbstat`.
Foreign keys are enforced by default.
Every parameter needs an argument, except under `EXPLAIN`. An infinite float is sent as `9e999`, and invalid UTF-8 in stored text as U+FFFD.
A request with an unpaired surrogate escape is refused.

| Limit | Value | Beyond it |
|-|-|-|
| Statement time, including the waits for a log replica, the write lock and a core. Compilation counts. A running `VACUUM` is exempt, unless an index contains `RAISE`. | `query_timeout`, 30 s, or more | `SQLITE_INTERRUPT`, `SQLITE_BUSY` |
| Time between statements of a transaction | `transaction_timeout`, 10 s | `TRANSACTION_TIMEOUT` |
| Whole transaction | about 20 × `query_timeout` | `TRANSACTION_TIMEOUT` |
| Time between requests of a stream that holds state | 30 s | `STREAM_EXPIRED` |
| Memory of a connection | `sql_memory_limit`, 256 MiB (8 MiB to 2 GiB) | `SQLITE_NOMEM`; a stream with a transaction or connection state ends |
| Memory of all requests, responses and streams of a tenant, and separately of its connections | A share of the node's memory: with 4 GiB, 480 MiB for new work and 768 MiB for running work | `rate_limited`; see below |
| Temporary files of a connection | 1 GiB + 4 × the database; within the tenant's disk space | `SQLITE_FULL` |
| Temporary files on disk: those above 2 MiB, or beyond a quarter of `sql_memory_limit` in memory | One descriptor each, from the tenant's share | `rate_limited` |
| Pages that a transaction writes | The tenant's disk space | `backlog_full`; at a `COMMIT` the stream ends |
| Request body | `max_request_bytes`, 32 MiB | `too_large` |
| Requests and batch steps in a body; elements of one array | 250,000 | `too_large` |
| Pause in an upload, or in reading a response | 1 min | The connection is closed |
| Response, for cursors too. Errors count. | 32 MiB | `RESPONSE_TOO_LARGE`; a write with `RETURNING` rolls back its transaction |
| Streams of a tenant that run a request or hold state | 4,096, and as many read-only ones | `rate_limited` |
| Running statements of a tenant, except those of a stream that already has a connection or the write lock | 128, and as many with read-only tokens | Waits, then `rate_limited` |
| Stored SQL of a stream | 1,024 texts, 1 MiB | `SQL_STORE_TOO_MANY`, `SQL_STORE_TOO_LARGE` |
| SQLite's stack, which suffices for 500 compound terms, 1,000 levels of expressions or triggers, or 7,000 changes between constant and computed rows in `VALUES` | 4 MiB | `SQLITE_INTERNAL`; a stream with a transaction or connection state ends |
| Name, declared type or pragma value | 1,000,000 bytes | `SQLITE_TOOBIG`; a result column is named `column1`, `column2`, ... |

SQLite notices a timeout only between instructions, and one instruction, such as a quadratic `LIKE`, can run for hours. If a statement is still running 1 s after its timeout, the node revokes access to that connection's memory with `mprotect`, recovers from the resulting fault and discards the connection. Its transaction is rolled back. The SQLite binding has no accessor for that memory, so the node finds it by reflection (`internal/sqlite/engine/watchdog.go`).

A response holds its memory until the client has read it. Once memory is refused, no later statement of the request runs,
except one `ROLLBACK`. The error is `rate_limited` if the request has committed nothing, and `outcome_unknown` for the
statements that follow a commit. The results of writes without `RETURNING` are reserved before the first statement runs.
A connection whose heap is refused is discarded, which ends a stream with a transaction or connection state.

| Statement | Behaviour |
|-|-|
| `ATTACH`, `VACUUM INTO` | Refused. Use export or fork to copy a database. Plain `VACUUM` works. |
| The function `pragma_optimize` | Refused. Use `PRAGMA optimize`. |
| `journal_mode` | Reports and accepts `wal`, whose behaviour clients get. Other modes are refused. |
| `page_size`, `locking_mode`, `writable_schema`, `schema_version`, `hard_heap_limit`, `soft_heap_limit` | Readable. A change is refused, so load a `.dump` with virtual tables through import. |
| `synchronous`, `busy_timeout`, `mmap_size`, `temp_store`, `threads`, `wal_autocheckpoint`, `wal_checkpoint`, `journal_size_limit`, `fullfsync`, `checkpoint_fullfsync`, `legacy_file_format`, `read_uncommitted` | Accepted without effect |
| `foreign_keys`, `defer_foreign_keys`, `cache_size`, `query_only`, `recursive_triggers` and other connection settings | Apply to the stream. An empty string as the value is refused. |
| `user_version`, `application_id`, `auto_vacuum`, `incremental_vacuum`, `optimize`, the integrity checks and schema queries | As in SQLite |
| Unknown and debugging pragmas, `temp_store_directory` | Refused |

| | Bilberry | libsql-server |
|-|-|-|
| `rows_read` | A lower bound: the most of the rows scanned in full, returned or changed | Every row visited |
| `rows_written` | Rows changed, by triggers and foreign key actions too | Its own count of writes |
| Invalid SQL | `SQLITE_ERROR` for that statement | `SQL_PARSE_ERROR` for the whole batch or sequence, `SQL_INPUT_ERROR` or `SQLITE_UNKNOWN` |
| Misuse of `sql_id`, or a request after `close` | An error in that request's result | HTTP 400, although earlier requests have run |
| `last_insert_rowid` of a Protobuf cursor | `uint64`, as the JavaScript driver reads it | `sint64` in the specification |
| `last_insert_rowid` after an ignored insert | null | The previous rowid |
| A float as text, in JSON too | Up to 17 digits: `0.1+0.2` gives `0.30000000000000004` | 15 digits: `0.3` |
| Added functions | `uuid4`, `gen_random_uuid`, `uuid_str`, `uuid_blob`, `md5`, `sha1`, `sha256`, `sha384`, `sha512`, `stddev_pop`, `stddev_samp`, `var_pop`, `var_samp`, `median`, `percentile`. The last two keep their values in half of `sql_memory_limit`. | Also the rest of sqlean, such as `regexp_replace`, `text_split`, `encode` and `stddev`, and vector functions |
| `REGEXP` | SQLite's own, without `(?i)`, `(?:)` or `\d` in brackets | PCRE2 |
| `LIKE` on a blob | Never matches; cast it to text | Matches its bytes as text |
| `v1/execute`, `v1/batch`, `health`, `version`, `dump` | 404. Use `v2/pipeline`, `/healthz` and export. | Served |
| Cross-origin requests over HTTP | From `cors_allowed_origins` | From any origin |
| After a refusal or a rollback by error | The transaction is aborted until it is ended | It continues, or is gone, as in SQLite |
| A used or foreign baton | `outcome_unknown` or `STREAM_EXPIRED` | HTTP 400 without a code |
