# t250. A full spool disk stays full

**Found by:** eight files with their spool on a file system of 6 MB, during an outage of MinIO.

**Symptom:** After the outage, every spooled commit was published, but the disk stayed full and no further commit was captured. At `--max-wal-bytes` the application's writes would have been refused for good.

**Cause:** The last segment of a spool was released only if nothing waited in its buffer, and only after a new segment had been created. Both need free space.

**Fix:** Published segments go first, and the last one is emptied in place if no new one can be created.

**Cost:** A crash during those three calls causes a resync.

**Test:** `TestPublishedEntriesAreReleasedOnAFullDisk` in `server/agent/spool`.
