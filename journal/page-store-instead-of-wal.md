# A page store instead of SQLite's WAL

## Problem

The starting design captured frames from SQLite's WAL. With a node log as the redo log, the WAL is a second log of the
same commits: every page is written and fsynced twice, and recovery must reconcile the two. A WAL restarts only after a
checkpoint has caught up with the writer, so a busy tenant's commits wait for the checkpoint's fsyncs. The target for
commit latency is p99.9 50 ms.

## Options measured

`make bench-sql`. A transaction updates an indexed column and a text in a random one of 500,000 rows and inserts an
event. One writer in a closed loop, 30,000 transactions, three alternating runs. No variant fsyncs at commit, and none
has a node log. The page store's figures include patch encoding and checking, page hashes and fsynced background
checkpoints. The WAL figures include no capture at all. The machine was a shared 32-core VM at a load average of 25 to
33, so the tails include scheduling delays.

| Variant | k txn/s | p50 µs | p99.9 ms | Longest ms |
|-|-|-|-|-|
| Page store | 14.9, 13.5, 17.7 | 47, 56, 46 | 1.3, 1.1, 0.5 | 7.5, 5.8, 6.9 |
| WAL, `synchronous=NORMAL`, checkpoint at 1,000 frames | 9.3, 8.5, 7.2 | 35, 46, 50 | 16, 17, 19 | 29, 29, 70 |
| The same at 16,000 frames | 11.8, 11.8, 12.9 | 47, 49, 43 | 0.5, 0.3, 0.2 | 140, 163, 171 |
| WAL, `synchronous=OFF` (not crash-safe) | 19.2, 15.0, 20.8 | 33, 48, 33 | 3.0, 3.7, 2.6 | 7.6, 4.3, 4.3 |

A WAL with a checkpointer on a second connection was not measured.

## Choice

The page store. The median is no better than the WAL's; the gain is that no commit waits for a checkpoint. SQLite runs
in rollback-journal mode. SHARED is a view, RESERVED is the store's write transaction, and the commit happens in
`SQLITE_FCNTL_COMMIT_PHASETWO`. `SQLITE_FCNTL_SYNC` is the wrong place: SQLite also sends it for a rollback, and
truncates the file after it. The journal exists only for savepoints and SQLite's cache, so it stays in memory up to 2 MiB.

## What that required

- **Page cache validation.** SQLite trusts its cache if the header's change counter is unchanged. An in-place restore
  can repeat a counter, and so can the commit that follows a discarded one. The VFS answers that 16-byte read by txid,
  with an impossible value if the cache is from another txid.
- **Schema validation.** The schema cookie has the same flaw. An `Invalidate` call after a restore would race with
  readers, so the engine notices any txid that it did not commit, and resets the schema.
- **Freelist leaves** in a cache may differ from the store, because SQLite skips writing them. Dropping the cache after
  each commit that frees a page was rejected: SQLite never interprets those bytes, and patches are computed from the
  store's images, never from SQLite's.

## Differential test

`TestBytesMatchStockSQLite` compares the file with the default VFS's after each random transaction; 240 seeds of 120
transactions pass. The first version masked only freelist leaves and failed on 3 of 96 seeds with another page. Leaves
become trunk pages without being cleared, which would carry an old difference along; the test now resynchronizes the
stock file after a permitted difference. No such failure has recurred, but the generator changed too, so that
cause is inferred. Seven more seeds failed on file size; in the four
examined, the stock file was longer than its own header said.

It also found two SQLite behaviours that reproduce on the default VFS:

- `PRAGMA integrity_check` reports "fts5: checksum mismatch" for an intact table that another connection has written
  since the last check. The engine resets the schema before that pragma.
- After `ROLLBACK TO` undoes the creation of an FTS5 table with pending rows, later statements of the transaction fail
  with "SQL logic error". The generator avoids that sequence.
