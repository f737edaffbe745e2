# w608, w616, w617, w618. Stored SQL was parsed by prefix or pattern

**Found by:** an independent tester.

**Symptom:** A lower-case `create virtual table` in an imported file made a table restore end the node (w616). A lower-case `create table` made a refused restore commit an empty table (w617). An index whose definition ends in an open comment swallowed the rest of a diff script (w608). A contentless FTS5 table with `cont=''` or `tokenchars '--'` got an empty script (w618).

**Cause:** Four places read definitions, each with its own string comparison or regular expression. An operation's goroutine had no `recover`.

**Fix:** `sqlscript` has the one parser of definitions and FTS5 options. It also decides which tables are shadow tables, so a script no longer drops an ordinary table named `search_content` (y1), and a table with `contentless_unindexed` can be replaced (y2). A panic in an operation, or in a goroutine of `parallel`, is logged and fails that call with `internal`.

**Cost:** none.

**Test:** `definition_test.go` in `internal/sqlite/sqlscript` and `internal/sqlite/undo`, `script_definition_test.go` in `internal/sqlite/rowdiff`, `TestPanicFailsOnlyItsOperation` and `TestPanicInAGoroutineIsAnError`.
