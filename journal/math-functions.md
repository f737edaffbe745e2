# Correctly rounded math functions

**Problem.** The binding takes `exp`, `pow` and the like from Go's `math`. `pow(9, 1.5)` was not 27 ([n2056](bugs/n2056-math-functions-are-inexact.md)), and the last digit depended on the processor, so an index on `exp(x)` lost a tenth of its rows after a failover ([k3](bugs/k3-math-depends-on-processor.md)).

## The functions

No library served. CORE-MATH is C, and searches found no Go port. The module proxy refused `github.com/ncruces/dbldbl`, a double-double package, so it was not evaluated.

`sqlite/roundedmath` writes each formula once, over two arithmetics. Double-double runs first. If its result is within 2^-72 of a midpoint, or out of its range, 320-bit `big.Float` repeats it. Only `exp` and `sincos` have kernels; logarithms and arctangents are Newton steps from Go's estimate. The bound is measured, not proved: the largest error of 2,000 samples for each function was 2^-89.9 for `pow` and 2^-93.4 otherwise. The 320-bit result is rounded to 256 bits first, so exact midpoints such as `pow(262143, 3)` round to even. A `pow` that is within 2^-256 of a midpoint without being one could round wrongly; none is known.

All 617,938 cases from mpmath at 2,600 bits agree: by default, with `GODEBUG=cpu.fma=off`, and with `GOAMD64=v3`, which fuses operations as arm64 does. No arm64 machine ran. `log(B, X)` is correctly rounded too, unlike SQLite's quotient of two logarithms.

CPU nanoseconds for each row of `SELECT sum(f(x))` over 2,000,000 rows, in three alternating runs on a loaded machine:

| | `abs` | `exp` | `ln` | `pow` | `sin` | `asin` |
|-|-|-|-|-|-|-|
| Before | 162–169 | 199–222 | 214–228 | 293–313 | 207–220 | 217–240 |
| After | 158–171 | 307–375 | 484–532 | 645–681 | 374–406 | 524–538 |

A request that opens a connection went from 1,267–1,303 µs to 1,378–1,430 µs, with the [extensions](#extensions).

## The version of a state

An index finds its rows only with the functions that built it, and past points cannot be reindexed.

| Where the version is | Verdict |
|-|-|
| The manifest | Needs txid ranges through forks and restores, and is lost in an export |
| An empty table `sqlite_math_v2` | Creating it beside a `CREATE INDEX` in autocommit mode needs a hidden transaction around the client's statement |
| The header's reserved bytes | The file format requires zeros |
| The header's suggested cache size, as 509 | Chosen. The VFS sets it in the same commit, `VACUUM` keeps it, and this build neither reads nor sets the field. |

A state without the marker keeps the old functions if a table or index calls one. That is decided from the text, and covers partial indexes, generated columns and `CHECK`. The first draft would have taken `CREATE TABLE log(...)` for a call. Before format 5 nothing is marked, so any node can go back.

After a client's next commit, a background transaction reindexes those tables and sets the marker. Starting it at load would change a fork that is only read. It has one `query_timeout` and one attempt for each opening of the database; a plain `REINDEX` does the same with any timeout. An import checks its indexes with the new functions, rebuilds those that disagree, and sets the marker. A dump has no marker and needs none.

A three-node cluster went from 0.4 to mixed, back, and to this release. The index found 3,000 of 3,000 rows at each step, in a fork, at a past point and after an in-place restore. With FMA off, the migrated and a new tenant found all, and the unmigrated past point 2,736. The slowest arguments that were tried took 79 µs a call, and a statement of them ended at its `query_timeout`.

The migration changes no row. After it, 179 of 501 `STORED` values of `pow(x, 1.5)` equalled the new result, and rows under `CHECK (y = pow(x, 1.5))` failed that check.

**Cost.** A connection scans `sqlite_schema` once for each schema that it loads. Without tests, 1,064 lines were added and 21 removed.

## A state before its migration

Nothing records which processor built an index of such a state, and a past point cannot be reindexed.

| Option | Verdict |
|-|-|
| Never use those indexes | Every lookup becomes a scan, also on a fleet of like processors and throughout a rolling upgrade. Writes still need them to agree. |
| Check, and refuse after a mismatch | A past point would have no answer for that table |
| Check inside the statement | A table that takes longer than `query_timeout` would never be usable |
| Mislead the planner by `sqlite_stat1`, or shadow the table by a view with `NOT INDEXED` | The first is no guarantee, and the second loses rowids and qualified names |
| Check once in the background; after a mismatch, readers do without the indexes and writers rebuild them | Chosen |

The check is `PRAGMA integrity_check` of each such table, and the importer's count of partial indexes, since SQLite misses a surplus entry. Only statements that name such a table wait for it. It holds until the database closes or a restore replaces its pages.

SQLite has no switch that keeps a query off an index. `Index.bNoQuery` exists, but the planner's shortcut for unique keys does not appear to read it, so the engine unlinks the index from the schema in the connection's heap for one statement. That uses nine field offsets of the pinned build; a statement fails if they do not lead to every index, and the tests cover seven kinds of index. `INDEXED BY` such an index fails with `no such index`.

A writer rebuilds with this processor's functions inside its own transaction, so it works before format 5 and needs no second lock. If rows then conflict in a unique index, writes to those tables are refused until it is dropped.

## Extensions

The binding's `uuid`, `hash` and `stats` give libsql-server's most used functions. Go memory is outside `sql_memory_limit`, so the binding's `median` and `percentile` were replaced by charged ones, and `mode`, `percentile_cont` and `percentile_disc` removed. Its `regexp` was left out: neither a compiled pattern nor the result of `regexp_replace` is bounded, and it would replace the `REGEXP` on which existing indexes and constraints depend. `uuid(1)` would show the node's hardware address. 160 lines were added.

## Rules in detail

A database whose tables or indexes used them in 0.4 keeps that release's functions until its next commit. One more commit then rebuilds those indexes. If that exceeds `query_timeout` or breaks a unique index, the node logs a warning; run `REINDEX` outside a transaction. The header's suggested cache size, 509, marks the result. Until then, and at past points, the first statement on such a table waits for a check of its indexes. If another kind of processor built them, reads do without them, and a write rebuilds them first. Rows keep their values, so one can then fail a `CHECK` for equality with such a function.
