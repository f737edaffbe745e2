# w701. A WAL that a recovery brought back became new txids

**Found by:** an independent tester.

**Symptom:** After a kill during the restart of a WAL, or a lost unlink, old commits became txids again. Most were corrupt.

**Cause:** Any WAL with another salt counted as new if the database file had not been written.

**Fix:** A WAL whose start the reader has not seen under its lock starts a resync if its commits lead through other states to that of the cursor. Remembering the last salt would need a new field in the spool, and would not cover a WAL from before the last scan.

**Cost:** Such a WAL is hashed once more. New commits that undo each other exactly, before the reader has attached, cost a resync.

**Test:** `TestCheckpointedWALThatReturnsIsNotReplayed` in `sqlite/walreader`.
