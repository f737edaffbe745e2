# v39, v6. An application closes its connection after each commit

**Found by:** a review of the manual.

**Symptom:** Some commits get no txid (v6), and each miss restarted the copy of a large file without end (v39).

**Cause:** A whole connection can pass before the agent opens its WAL, which the close deletes.

**Fix:** A resync that misses have restarted for a second holds the locks of an open connection until the file has had no commit for a second. A close then leaves the WAL, and every commit keeps its txid. Afterwards a connection of the agent checkpoints and removes the WAL.

**Cost:** Meanwhile the database file alone is incomplete, as beside any open connection.

**Status:** v6 is open for files whose resyncs end sooner. [Retaining the WAL always](../visible-writers.md) would harm the application.

**Tests:** `TestCopyEndsAlthoughConnectionsCloseBetweenItsChunks` and, expected to fail, `TestShortConnectionsKeepTheirTxids` in `test/agent`.
