# w201, w203, w204, w206, w207, w208, w214, w217, w218, w222, w223. What maintains a search index was guessed

**Found by:** an independent tester.

**Symptom:** A table restore discarded rows that an application had written to an FTS5 table directly (w201), and a revert overwrote or ignored them (w208). A rebuild indexed excluded rows (w203, w206). Replayed triggers ran in the wrong order (w214), in one direction only (w207), or without the statement that stores their rowid (w223). A revert returned a row with an outdated joined value (w222). A script of one table left its index behind (w204), and no script removed an option (w217). The first secure deletion counted as a changed option (w218).

**Cause:** Each command inferred an index's contents from the text of its triggers, and none looked at the index.

**Fix:** [One rule](../search-index-proofs.md) compares the index with the entries that its rows define, and refuses otherwise. A restore also refuses to give an index a second table after a rename (y21). A script sets a removed option to its default. The row `version` of `_config` is no option.

**Cost:** An index without its own rows is read whole. An index that was added after the reverted commits, and has no `INSERT` trigger, is now refused.

**Test:** `search_test.go` and `TestSearchIndexesEqualAReplayOnStockSQLite` in `internal/sqlite/undo`, and `script_search_test.go` in `internal/sqlite/rowdiff`.
