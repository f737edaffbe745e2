# a405, a407, a410. Search indexes in an undo

**Found by:** an independent tester.

| Id | Symptom | Cause | Fix |
|-|-|-|-|
| a405 | A trigger that selects its own row was refused. | It read the live table for past rows, and the staged copy for live ones. | Its references name `main`, or the derived rows for past images. |
| a407 | With `skip`, outdated entries returned. | A table was no source if no indexed column had changed, although its trigger had renumbered the entries. | A table that writes an index with staged rows is its source. |
| a410 | A revert of 600 rows blocked writers for 8 s. | It scanned all terms under the write lock. | It uses a scan from before the lock if a hash of the segments is equal. |

**Remaining cost of a410:** The scans before the lock take as long as before, and a third precedes a revert of over 16 documents if the index has later writes. A write to the index during the revert still causes searches or a scan under the lock, which known issue v40 lists. No test measures that.

**Test:** `search_trigger_test.go` in `internal/sqlite/undo`.
