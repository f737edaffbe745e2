# Following a search index in an undo

A revert, a table restore and a diff script each guessed from an index's triggers what maintains it. Twelve bugs came from applications that differ from the guess: conditional, split and one-way triggers, direct writes, joins, and no triggers at all.

## The rule

The entries that a row should have are those that its `INSERT` triggers write, or without them those that a rebuild reads. They are derived in a temporary table with the index's tokenizer, and are trusted only where the real index has exactly them. `sqlite/searchindex` compares the two by additive checksums of rows, or of term occurrences from `fts5vocab`. `UPDATE` and `DELETE` triggers are never run, so their order and direction do not matter. A trigger that selects its own row reads it from the derived rows.

| Call | What it checks |
|-|-|
| Revert of an index's own rows | Every source row is reverted, the triggers are the same, and no later commit has changed a table that they read |
| Revert of documents | The commits changed no other document. Each had the derived entries before them, and has those of the live row now. One that is still as before the commits stays. |
| Revert by rebuild | The index equalled its content before the commits. It still does, or no later commit has changed it and the result equals the former index. |
| Restore by copy | The index has the table as its content, is unchanged, or has exactly the table's entries at the point and now. For a dropped table, "now" is a state before the drop, found by bisection, whose index equals the live one. |
| Restore or script by rebuild | The index equals its content in each state |

## Options

| Option | Result |
|-|-|
| Recognize the usual triggers by their text | Says nothing about direct writes, which have caused the losses |
| Run the triggers, then `integrity-check` | Fails every conditional index, and checks no contentless one |
| Compare `_docsize` | Misses a text of the same length |
| Parse the segments that differ | Time would follow the change, but it needs a second implementation of FTS5's format |

## Cost

A revert scans the terms of both past states before the write lock: 2.5 s of CPU time for 13 MB of text in 3,000 rows. An index that stores its rows is read only at the reverted rowids, unless `table` is set or SQLite chooses its rowids.

Before the lock, a revert of more than 16 documents also scans the live index if later commits have written it. Under the lock, an equal hash of the `_data` table shows that the last scan still holds. Otherwise, and first for 16 documents or fewer, up to 1,000 phrase searches and the token counts show that no later commit has written the reverted documents. They would miss a direct write that only permutes parts of 512 bytes. With more text, `detail` other than `full`, or `columnsize=0`, the live index is scanned under the lock. A rebuild, and a restore of a table whose index is not its own content's, tokenize the table once more under it.

## Refusals

`TestSearchIndexesEqualAReplayOnStockSQLite` with 12 seeds and 16 kinds of index. The former code ran with its assertions turned into counts.

| Call | Calls | Refused before | Refused now |
|-|-|-|-|
| Revert | 147 | 11 | 10 |
| Table restore | 45 | 3 | 8 |
| Diff script | 192 | 3 | 71 |

Before, 22 reverts and restores and 104 scripts differed from the replay. Now none does.
