# t174. A restore without a record counts as a commit

**Found by:** an independent tester.

**Symptom:** `discarded_commit_count` is too high, or too low, for a point whose history has such a restore. The restore itself is right.

**Cause:** A manifest has 64 records, and none from before format 5. A restore with neither a key nor an undo generation, as on a shared fork, is recorded only after its reply.

**Open:** A pending record on that path added three rounds of store writes to a reset that has none. The target's txid in the commit's summary would need no write and no limit, but a search of the log for each count.

**Test:** `TestDiscardedCommitCountOutlastsTheRestoreRecords` in `internal/format/manifest`.
