# A row diff from pages alone

**Problem.** To see what a commit did, one had to restore two points and compare them: minutes at 1 GB, and a script of one's own. The backup has page patches, and commits that the agent captures have nothing else.

## Options

| Option | Result |
|-|-|
| Record row images at commit | Not built. It adds the changed rows to every commit, and gives nothing for captured or earlier commits. |
| Compare all rows at both points | 12.6 s at 1 GB. It remains for a change of over a quarter of the pages, and when the history between the points is unknown. |
| Decode the changed leaves at both points | Wrong. A `DELETE` frees leaves without writing them, an update in place may write only an overflow page, and a free page looks like a live one. |
| Read every interior page, to find the ancestors of changed pages | Not built. That is one page in 400 for rowid tables, but one in 5 to 30 for `WITHOUT ROWID` tables, so it grows with the database. |
| **Merge both b-trees by key, and skip shared subtrees** | Chosen |

## Design

A subtree is shared if both states reach the same page and nothing below it has changed. The highest changed page below an unchanged one has the same parent and role in both states, so only the second state is searched.

1. Each changed page is read at both points. Its hashes must explain the difference of the two database checksums, or else all rows are compared. So a page that the list lacks, such as one that was truncated and came back as zeros, costs time but no row.
2. A page that decodes as a b-tree page is sought by its first key in each table. Reaching it proves that it is live, and marks its ancestors.
3. A page that may be an overflow page in both states needs its cell. The search tries the chains of changed leaves, the freelist, the leaves within 256 KiB and 4 MiB, and then a scan of the compared tables, first those whose sample has chains.
4. The merge reads the marked subtrees of both trees in windows. What then remains unmatched is in one state only, such as freed leaves.

The marks are one bit for each page, and stay open among the node's past points. A cursor has both txids and the page and cell of the last row. It stays short with keys of any size, and another node resumes it after finding the marks again. A position in each tree would not do: one side may have passed a shared subtree that the other has yet to reach.

SQLite itself describes the schemas, evaluates virtual columns, and gives the default of a short record, by `ALTER TABLE ADD COLUMN` in memory. Its rules for that differ from those of `INSERT`, and between versions: 3.40 reads `DEFAULT (-2.0)` as an integer.

The key of a rowid table is the rowid, also beside a `TEXT PRIMARY KEY`. Matching by another key needs a sort or an index lookup for each row. `VACUUM` renumbers only tables without any index, and SQL sees that too.

A script drops triggers, and copies a table whose definition differs. `ALTER TABLE` would be shorter for some changes, but rewrites other definitions, and old rows may violate new constraints. With a unique index it uses `REPLACE`, which is right in any order: a row that it removes has a later change. It writes to virtual tables and not to their shadow tables, which a tenant and the `sqlite3` shell refuse.

## Measurements

`bilberry dev` with profile `s3`, restarted before each run. Rows have 400 bytes, and a commit updates one at random. Other work kept the load of the 32 cores at 75 to 200, so these are upper bounds, and only large differences mean anything. Times are of `GET /diff` with all pages, in seconds.

| 1 GB, one index | First version | Final |
|-|-|-|
| 200 commits | 0.69, 0.77 | 0.79, 0.93, 0.94 |
| 10,000 commits | 7.5 | 6.6 |
| `DELETE` of 99,000 rows | 4.2 | 3.9 |
| `VACUUM`, no row differs | 24.2 | 12.6 |
| 10 pages of 20 rows, already open | 0.31 | 0.13 |

The final version has windows of 16 MiB instead of 4, which the `VACUUM` uses, and a later page does not resolve its points again. The changes were not measured one by one.

With a limit of 512 concurrent reads for a tenant, at load 50 to 58, five ranges of 200 commits in a new 1 GB database of random text took 0.62 to 0.90 s.

| 4.7 GB, compressible, no index, one node | Final |
|-|-|
| 200 commits | 0.45, 0.48, 0.61 |
| One overflow page, 4.5 GB from its row | 0.96 |
| `DELETE` of 99,000 rows: first page; all | 0.49; 3.1 |
| The node's peak memory after the last restart, with a fork and its diff | 241 MB |
| `tenant diff` of 1,000,000 updates, without a restart: `--sql`; `--json`; table | 12; 32; 33 |

The command used at most 67 MB. Large changes are bound by JSON: with `--json`, half of the time is the command's own CPU time.

## What failed

- An overflow page without a cell nearby first made the diff compare everything. That is common once rows reuse free pages, so the scan replaced it.
- The list of changed pages first ended at a rewind by a switch. It now follows the rewind to its target.
- The table first decoded rows with `encoding/json` tokens and formatted every value: 64 s of CPU time for a million rows, against 25 s.

## Rules in detail

A page has the receipts `from` and `to`, and `changes` by table and key, each with `table`, `operation`, `key`, `before` and `after`. The first page also has `schema_changes`. `limit` may be 10,000. A page may be empty and still have a `next_cursor`, which keeps both points, also after a failover.

- **Values** are JSON. Integers have 64 bits, and a real number has a decimal point or an exponent. A blob, or text that is not UTF-8, is `{"type", "base64"}`, and an infinity `{"type": "float", "value"}`.
- **The key** is the rowid, or the primary key of a `WITHOUT ROWID` table. `VACUUM` renumbers a table that has no primary key and no index, and the diff shows that.
- **Altered tables.** Columns match by name, or else by position. An added or dropped column makes a row differ unless it has its default. A table whose key is redefined has all rows deleted and inserted, as does one that was both renamed and moved by `VACUUM`.
- **Virtual tables** appear as their shadow tables, with `virtual_table` set.
- **Time** follows the size of the change. All rows are read if over a quarter of the pages changed, or if the history in between has expired or is lost. A same-size update of a row larger than a page may need a scan of the tables.

The SQL is one transaction that changes the first point into the second. It checks no conflicts, so use a revert on a tenant with later writes. Run it with `bilberry sql` or `sqlite3 -bail`. It turns foreign keys off, fires no trigger, copies each altered table, rebuilds a changed FTS5 index with external content, and omits the statistics of `ANALYZE`. A changed FTS5 table that is contentless or has locales is refused.
