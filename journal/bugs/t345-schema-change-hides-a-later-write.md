# t345. A schema change hid a later write from a revert

**Found by:** replaying migrations between a mistake and its revert, against a record of the written rows.

**Symptom:** After `UPDATE users SET plan = 'free'`, a migration added a column and ran `SET plan = 'free', added = 1` on some rows. The revert overwrote those rows without a conflict. So it did if one transaction dropped the table and loaded it again.

**Cause:** A summary omits an update that certainly changed a value, because the diff shows it. But a revert does not compare a column that the same commit adds or drops. `DROP TABLE` did not vacate the table's keys.

**Fix:** A commit that changes a table's definition lists every update of that table. If there are too many to list, its rows are `unverified`. A client's `DROP TABLE` vacates every key, so a migration that copies rows out and back under one name makes them `rewritten`; `merge_columns` still reverts them. A table that is filled under another name and then renamed still counts as a copy. If a commit both rebuilds and updates a table with hidden rowids, its rows are `unverified`, because an update between two rebuilds lists rowids that neither state has.

**Test:** `TestRevertKeepsAWriteThatASchemaChangeHides` and `TestRevertFollowsRowsThroughARebuild` in `internal/sqlite/undo`.
