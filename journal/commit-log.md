# The commit log

A user who looks for a mistake does not know its second, and a transaction was only a set of page patches. Each commit now states whether it changed the schema, and its row counts by table. The budgets were 10 stored bytes and 3% of the CPU of an `oltp` transaction, and 2 s for a search of 30 days. All figures are from a shared machine at a load of 20 to 120.

## Counting rows

| Option | Result |
|-|-|
| The update hook | It omits `WITHOUT ROWID` tables, the deletions of `REPLACE` and truncations. Not built. |
| Decode the changed pages at commit | It is a diff in the write lock, and needs the owner of each leaf. Not built. |
| The pre-update hook, always set | It is exact for ordinary tables, but SQLite then compiles `DELETE FROM t` as a loop: 0.4 to 0.9 s for a million rows instead of 0.05 s, and every leaf enters the log. That is the statement with which a tenant frees a full disk. |
| **The hook only where it is needed** | It is off while a statement compiles, and the authorizer turns it on at the first action that is not a top-level `DELETE`. A truncation is counted by `changes()`, in an implicit transaction, since SQLite sets that count after its commit. |

An unqualified `DELETE` in a trigger, and the `rebuild` and `delete-all` commands of FTS5, do become loops. SQLite reports their counts only as a sum over tables.

The binding's hook copies two names for each row. An `UPDATE` of a million two-column rows took 0.46 to 0.60 s without a hook, 0.92 to 1.21 s with that one, and 0.62 to 0.75 s with a replacement that compares the names in the heap.

A failed statement keeps its rows after `ON CONFLICT FAIL`, and also if SQLite saw no need for a statement journal, as with a type error in a `STRICT` table. `changes()` shows neither reliably: it is 0 if only a trigger has written, and in the second case. The engine reads the two fields that SQLite decides by.

A virtual table calls the hook only for its shadow tables. Those cannot give its rows: an R-Tree's node split replaces rows of `_rowid` exactly as an update does. The engine wraps `xUpdate`, and uses the growth of one shadow table only for what `REPLACE` and the FTS5 commands remove. The first version reported a deletion from `search_data`, because a write through the blob API reaches the hook as one.

`DROP TABLE` was at first not counted, to save a read of the table within the query timeout. A search by `min_rows` then missed the drop of 2 million rows, and a rebuild that lost rows showed only its insertions. A `count(*)` now precedes the drop. It reads the smallest b-tree of the table, which the drop reads too. `VACUUM` changes the schema cookie, and is not reported as a schema change.

The property test compares with stock SQLite, on which temporary triggers count. With self-referencing foreign keys and `REPLACE`, the two databases disagreed on whether a statement fails, so the generator has none, and examples cover the cascade.

## Cost

| Measure of an `oltp` transaction | Method | Cost |
|-|-|-|
| CPU of three nodes | The share of the hook, the tally and the codecs in the profiles of three 40 s runs of `bench one-server` at 2,000 a second | 0.4%, 0.5%, 0.6% |
| Time in the engine alone | `BenchmarkRowCounts`, median, three runs, with the binding's hook | 1.9%, 2.7%, 3.3% of 84 µs |
| Bytes in a layer | 12,000 transactions, encoded with and without summaries | 0.1 of 300 |
| Bytes in a pack, until compaction | The same, in pieces of 500, 5 and 1 | within the effect of block boundaries; 8.5; 32 |
| Bytes in the node log | | 22 |

Alternate runs of `bench` with and without summaries could not show the cost: CPU time varied by 30% with the machine's load, and both retained 289 to 290 bytes a transaction.

## Storing and searching

A summary has table names, not root pages, which move and would need the schema of its txid. A block stores each distinct summary once.

Maxima are exact, since a logarithmic scale would make `min_rows=3` read a history of 2-row commits. Names are 16-bit hashes: with 8 bits, one table in 25 would share the maximum of one of ten busy tables for ever. A layer's reference tells 64 tables apart, so a search by table in a tenant that writes more reads the index of each layer, a page at a time.

`BenchmarkSearchOfAMonth` has the archives of 8,147 generations with 5.1 billion commits (12 MB), on the emulator's `s3` profile. Only the layers that match exist.

| Search, cold, mean of 5 | Time |
|-|-|
| No match | 0.33 s |
| One large commit, by `min_rows` or by `table` | 0.32 s, 0.30 s |
| 30 schema changes in 30 layers | 0.59 s |

Maxima in the references to archives would save the 0.3 s, and were not needed. On a cluster with 1.2 million real `oltp` commits, `tenant log` took 0.03 s for a selective filter, and 0.1 s for 1,000 commits from the middle. Listing all took 83 s with pages of 1,000, and 38 s with pages of 10,000.

The newest commits come from the node log. That needs no publication, and saves one request for each pack. Unlike the log's other readers, this one drops no record after a read error.

A commit without counts passes every filter that it cannot decide. Listing such commits as ranges would be shorter, but a script that reads only `commits` would miss an in-place restore.

## Rules in detail

`GET /commits` lists the retained commits through the last acknowledged one, oldest first. It holds no SQL text or values. It also works on a deleted tenant. For the admin token, a fork's log starts with the commits that its `source` retains.

| Parameter | Selects |
|-|-|
| `from_txid`, `to_txid`, `from_time`, `to_time` | An inclusive range. Times also select the commits of any period in them that the agent missed or could not time. |
| `table` | Commits that changed its rows or its definition |
| `schema_changed` | `true` or `false` |
| `min_rows` | Commits with at least that many row operations, in `table` if that is given |
| `skip_uncounted` | Only commits with row counts |

| Field of a commit | Meaning |
|-|-|
| `txid`, `timestamp`, `page_count` | `page_count` is the number of changed pages. |
| `schema_changed`, `schema_tables` | Whether a definition changed, and of which tables and views. An index or trigger counts for its table. |
| `tables` | `name`, `inserted`, `updated` and `deleted`. They count operations, so a row that was updated twice counts twice. Triggers and cascades count, and rolled-back statements do not. `REPLACE` counts a deletion and an insertion, and a virtual table has its own name, except that `restore-table` lists the shadow tables that it copies. `DROP TABLE` counts its rows as deleted. |
| `counted` | False for an import, an in-place restore or all that the agent missed in a period (`origin` is `import`, `rewind` or `resync`), a commit from before the upgrade or from the agent, and one that changed about 2,000 tables or more. `tables` is then empty, and an unknown field is null. **Such a commit passes every filter that it may match.** |
