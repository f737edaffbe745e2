# v39, v6. An application closes its connection after each commit

**Found by:** a review of the manual.

**Symptom:** Some commits get no txid (v6), and each miss restarts the copy of a large file without end (v39).

**Cause:** A whole connection can pass before the agent opens its WAL, which the close deletes.

**Attempt:** A resync that misses had restarted for a second held the locks of an open connection, so that a close left the WAL. That [could corrupt the application's file](a501-retained-wal.md), and was removed.

**Status:** Both are open. Keep one connection open.

**Tests:** `TestCopyEndsAlthoughConnectionsCloseBetweenItsChunks` and `TestShortConnectionsKeepTheirTxids` in `test/agent`, both expected to fail.
