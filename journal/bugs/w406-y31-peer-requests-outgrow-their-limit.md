# w406, y31. Requests between nodes outgrow their limit

**Found by:** an independent tester.

**Symptom:** With about 7,000 uncompacted pieces, every call to the standby of a tenant failed. A handoff with a large manifest could fail in the same way.

**Cause:** A request was limited to 1 MiB, but may carry a manifest or a part of an index, which the store limits to 1 GiB.

**Fix:** The limit follows that of a stored object. Only a caller with the secret of the cluster gets its body read. Sending only new pieces was rejected: a standby that restarts or hydrates needs the old ones, and would report their absence as damage.

**Cost:** A standby still receives the whole list of pieces every 2 s. A node of an earlier release still refuses large requests.

**Tests:** `TestStandbyReceivesATailOfManyPieces` and `TestTargetReceivesALargeManifest`.
