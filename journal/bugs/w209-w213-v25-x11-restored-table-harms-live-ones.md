# w209, w213, v25, x11. A restored table harmed the live ones

**Found by:** an independent tester. v25 was a documented limit.

**Symptom:** A deletion from a `new_name` copy fired a trigger that deleted live rows (w213), and the copy's foreign keys blocked deletions of live parents (v25). A restore succeeded although writes then failed, listed (v25) or not (w209). `new_name` with `replace` dropped an unrelated table (x11).

**Cause:** A copy kept whatever was not known to be harmful. Only some of the restored table's own triggers were checked.

**Fix:** A copy has no foreign key or trigger that names another table, and never replaces one. A restore compiles a write for each trigger of its table, and each other trigger that names it, against the staged table. It refuses a broken one unless `allow_orphans` is set, without which two tables whose triggers name each other could not be restored. It always refuses to take the unique index from a foreign key.

**Cost:** A copy that is renamed to take the place of its original lacks those constraints. `diff --sql` still checks no conflicts: it is defined on its first point, and a revert is the command for a tenant with later writes.

**Test:** `restore_safety_test.go` in `internal/sqlite/undo`.
