# a401, a403, a406. An undo misjudged migrations

**Found by:** an independent tester.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| a401 | Children returned to another parent after a rebuild with other ids. | The rows were written under another name, so the summary listed no replaced key. | In a table that was copied or swapped, each changed row is another one. |
| a403 | A deleted row returned with dollars in a column of cents. | Any update in the migration could explain the changed values. | A migration that changes a value of a staged column is refused. If the table keeps its definition and root page, only its last column counts. |
| a406 | The rebuild of another table, or of the emptied one, blocked a revert. | Any dropped table counted as a copy, and an empty rebuild as `ALTER TABLE`. | The root page decides, and with `auto_vacuum` also the deleted rows. |
| a406 | A parent that was rebuilt in several commits blocked its children. | Its key was lost at the `DROP`. | The last state with the table is compared with the first that has it again. |

**Cost:** Deleted rows do not return across a commit that alters a table and also updates one of its former columns. Children do not return to a parent whose values a rebuild has changed. With `auto_vacuum`, a rebuild that moves the columns of an empty table is still refused.

**Test:** `migration_test.go` in `internal/sqlite/undo`.
