# What an import checks

## Problem

An import ran `PRAGMA quick_check` and nothing else. Trials with real files showed three results of that. A file with an FTS4 table imported, and its triggers then refused every write. An intact file with an application's collation was called invalid. A libSQL file with a partial index on `blob LIKE 'x%'` imported, and the index later returned deleted rows. A dump could only go through `bilberry sql`, which sent it as one request and refused `writable_schema`.

## Decisions

**Compile statements; do not parse the schema.** SQLite looks up a module, collation or function only when it compiles a statement that needs it. So the importer compiles SELECT, INSERT, UPDATE and DELETE for each table and view, with the engine's own dialect, and a feature that the engine gains later is accepted with no change here. Failures are compiled again with foreign keys and defensive mode off. That separates "fails only as a tenant" (refused) from "fails everywhere", such as a view of a dropped table (reported).

**Refuse FTS3 and FTS4.** The embedded library has no such module. Converting to FTS5 would change the query syntax and the ranking functions under the application.

**Rebuild only computed indexes.** A partial or expression index can disagree because two builds evaluate differently, and the table is then right. When a plain index disagrees, either side may be damaged, so that is refused.

**Load dumps on the node, into a temporary file.** The API then takes dumps too, a failure leaves nothing, and the rows pass through neither the log nor the replicas. Loading in the command would have spared the node's CPU, but serves only that client. It was not built.

**Refuse a WAL or hot journal.** Applying one means locking or changing the user's file. `VACUUM INTO` is one command and is right for a database in use.

## Measurements

One dev node on a shared, busy machine. The file has 382 MB: 2 million rows and an index on a random key. Its dump has 361 MB. Old and new ran alternately.

| Input | Before | After | sqlite3 3.40 |
|-|-|-|-|
| The file | 1.8, 2.6, 2.1 s | 8.5, 9.6, 11.1 s | `integrity_check`: 6.1 s |
| The dump, imported | not possible | 24.9, 26.3, 25.8 s | load alone: 11.9 s |
| 360,000 rows (65 MB) through `bilberry sql` | refused after 9.1 s | 8.6 s (one run) | |

The file is four to five times slower, because each row is looked up in each index. Checking only computed indexes would avoid that, but would accept a damaged plain index, or one ordered by an application's own `NOCASE`. Files larger than memory were not measured.

## Wrong guesses

- `PRAGMA integrity_check` was expected to find every index that disagrees. The embedded version does not count the entries of a partial index, so it passes one with surplus entries: exactly the index that returns deleted rows. The importer counts the b-tree's cells and compares them with the rows that meet the condition.
- The authorizer was expected to see the file name of `ATTACH`. For a computed name it sees an empty string, as it does for `VACUUM`. So the loader allows an attachment only inside a `VACUUM` statement.
- `SELECT * FROM view ORDER BY ...` was expected to cover a view's collations. SQLite drops the view's own `ORDER BY`, so the plain form is compiled too.
- An unknown function in a `CHECK` or index made the Go binding panic: it slices the statement at an offset into the stored definition. The importer compiles a padded copy to get the message.
- A failed `.dump` was expected to end with `ROLLBACK`. Given a table that it cannot parse, sqlite3 3.53 writes an error comment and then `COMMIT`, which loads as an empty database. Such a comment now refuses the dump.
- The first oracle compared an imported dump with the file that was dumped. A dump of a UTF-16 file loads as UTF-8 and sorts differently, in stock SQLite too. The oracle is now stock SQLite's load of the same dump.

## Proving indexes in one pass

`PRAGMA integrity_check` was 98% of the checks. It looks up each row in each index, at random offsets. `quick_check` omits only that and the order of a table without rowids, and took 0.7 s of 3.4 s on 500 MB of `oltp`, and 0.9 s of 26.9 s on `indexed`.

| Option | Verdict |
|-|-|
| One connection for each table | Most databases have one large table |
| Check everything in Go | Repeats SQLite's checks of b-trees, constraints and virtual tables |
| `quick_check`, beside a pass in Go that only accepts | Chosen |

The pass requires each index to be in order and free of duplicates, and the sums of randomly seeded 64-bit hashes of its entries and of its table's rows to be equal. A table with a computed index, UTF-16 text, a row from before `ADD COLUMN` or an indexed value beyond the first MiB of its row gets `integrity_check` of its own. Any problem repeats the whole `integrity_check`, so each diagnosis is still SQLite's.

A test flips single bits and compares the verdict with SQLite's. It refuted the belief that `quick_check` covers the order of a table without rowids. With that fixed, 28,000 draws over seven schemas gave no disagreement.

Single runs on a shared machine, of the checks alone:

| 500 MB of | Before, s | With the proof, s |
|-|-|-|
| `oltp` | 3.4 | 1.1 |
| `indexed` | 26.9 | 1.7 |

On generated files that were not used for tuning, the CPU time of the checks fell from 12.6 to 4.1 s (1.15 GB, one index) and from 9.7 to 1.7 s (289 MB, four indexes). That includes reading consecutive pages 128 KiB at a time, since system calls were half of what remained. The upload is also written back as it arrives, whose gain was not measured.

**The miss.** With the proof alone, `bench restore --size 1GB` imported at 180 MB/s, against a target of 300. Receiving, checking and the first snapshot still run one after another, and the snapshot alone took 2.5 of those 5.6 s. It cannot simply start earlier, because the checks may change the file. `foreign_key_check` still looks up each row.
