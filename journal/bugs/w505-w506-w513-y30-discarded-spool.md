# w505, w506, w513, y30. The agent discarded or ignored an intact spool

**Found by:** an independent tester.

**Symptom:** Spooled commits shared one txid after the owner lost a resync, after two moves during one transaction, and after a kill of the agent in an outage.

**Cause:** Staged pages were released once delivered. A second `source_diverged` was taken for a wrong spool. The page hashes were ahead of the spool after a kill, and only the cluster could repair them.

**Fix:** The pages of a resync stay until it is published. Replies name the load of the tenant, and only two failures of one entry under one load end the spool. The hashes have an undo log. A spool that ends in a resync is delivered before it is replaced. Still open: above half of the spool's limit the pages are released, because a resync of a larger file could otherwise never end.

**Cost:** A fourth file and a second mapping for each database, and 20 bytes for each changed page until the next flush. A reconnection sends a retained resync again from its start.

**Test:** `TestStagedPagesStayUntilTheirResyncIsPublished` in `server/agent/spool`, `TestLoadUndoesTheHashesThatTheSpoolLacks` in `server/agent`, `TestTransactionIsSentAgainToEachNewOwner` in `test/agent`. `TestLargeResyncStaysInTheSpool` is expected to fail.
