# s162: A restore needed a damaged block of pages that had been truncated

**Found by:** simulation seed 629275, at `6d7ba9e`.

**Symptom:** `last_copy_database`. A layer had a damaged block, and the database then shrank below its pages. Txid 134 restored, so a former owner removed its files. The next txids, in which the database grew again, had no full restore (C6).

**Cause:** A full restore replayed the layers for every page of its target, although the transactions after them have an image of each page that they add.

**Fix:** Layers are replayed only up to the page count at the end of the last one. The oracle models that too, and its comparison with real restores still holds in both directions. With the oracle's change alone, which keeps the schedule, the seed removes the same files and passes. No cost.

**Test:** `TestRegrowthAfterTheLayersReadsNoDamagedBlockOfATruncatedPage` in `internal/backup/restore`.
