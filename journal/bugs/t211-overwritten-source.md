# t211. A copy over a followed file gives corrupt restores

**Found by:** an independent tester.

**Symptom:** An operator killed the application, ran `cp old.db shop.db`, and removed the WAL. The agent applied the later commits to the former pages. Until the next audit, txids and times restored to a corrupt mixture, and no period was listed. The same happened beside an idle connection.

**Cause:** While a wal-index was mapped, every write to the database file counted as a checkpoint.

**Fix:** A write needs an explanation: a checkpoint's lock, progress in the wal-index, or a recovery. Otherwise it starts a resync, which reads checkpointed pages from the database file. A write that coincides with a checkpoint is [t213](t213-overwrite-beside-a-checkpoint.md).

**Cost:** One more inotify watch for each open database.

**Test:** `TestOverwrittenDatabaseResyncs` in `sqlite/walreader`.
