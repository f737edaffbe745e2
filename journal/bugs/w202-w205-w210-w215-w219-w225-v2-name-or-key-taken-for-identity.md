# w202, w205, w210, w215, w219, w225, v2. A name or key was taken for identity

**Found by:** an independent tester. v2 was a documented limit.

| Id | Symptom | Fix |
|-|-|-|
| w202 | With `skip`, one half of a `REPLACE` or key update was reverted, so the row vanished or doubled. | Rows that share a unique value have one outcome. So have the deleted and inserted rows of the commits whose counts show or cannot exclude a key update, since nothing records which went where. |
| w205 | One migration freed and reused the name of a column or table, and old rows went into the new one. | A table whose root page has another name, or a column that `ALTER TABLE` cannot have moved there, is refused. So are deleted rows, if a migration changed values in their columns. |
| w210 | A table restore gave orders to the user who had taken an id. | It follows the parent keys through the later commits, as a revert does. Where they leave doubt or are gone, it compares the parent table at both ends. Such rows count as orphans. |
| w215 | `values_only` deleted a row with a later value in an added column. | Added columns are compared with their defaults. |
| w219 | A text key that passed to another row under the same rowid looked like an update. | Every updated parent is followed through the range. A deletion and an insertion of one key in one commit are two rows unless their values are equal (y20). |
| w225 | `table` omitted `sqlite_sequence`, so an id was issued twice. | The selected table's counter is read from the former state. |
| v2 | A migration that filled a copy with the mistake's values was overwritten. | Rows that a commit copied under another name are `unverified`. |

The wider property test then found that a revert or restore which gives a key back to its former row looked like an update to the next undo. Both now delete and insert such a row, which their summaries record.

**Cost:** A revert of an update across a table rebuild needs `merge_columns`, because no summary tells a copied value from a written one. Children do not return to a parent that was saved with `REPLACE` and other values, except with `values_only`. A revert of several rows reads its own commits once more, and a restore of a table with foreign keys reads the commits since its point.

**Remaining doubt:** A key update that also changes other columns is missed if the same commit inserts and deletes again exactly as many other rows of the table. So is one that an in-place restore or a revert has undone. Both are known issue w202: the write log omits an insertion that precedes every deletion, and an undo records no moved rows. A test with `knownbug` shows the first, and the second for a revert.

**Test:** `identity_test.go`, `TestRestoreGivesNoRowToAnotherParent` and `TestRevertKeepsAWriteThatASchemaChangeHides` in `internal/sqlite/undo`.
