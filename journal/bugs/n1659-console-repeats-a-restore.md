# n1659. A lost reply made the console restore twice

**Found by:** an independent tester.

**Symptom:** The connection of a restore was closed before its reply. The restore ran twice, and the undo txid on the page did not undo it (C1, K25). If a gateway answered 504 with its own JSON, the page said that the completed restore had failed.

**Cause:** Chromium repeats a POST by itself if a reused connection closes without a reply. The page also took any JSON error for that of a node.

**Fix:** The console sends a random `attempt` in its `Prefer` header. The owner answers a repetition of a fork, restore or reset with the operation that it has started. An error without a code has an unknown outcome. Cost: a table of 4,096 attempts on each node.

**Still open:** The table is in memory, so a repetition runs again if the owner also restarts or changes between the two requests. Covering that needs the attempt in the manifest, which was not tried.

**Test:** `TestRepeatedAttemptStartsOneOperation` in `internal/server/api`; `TestRestoreHasAnAttemptIDAndAnUnknownOutcomeAfterAGatewayError` in `test/console`. `TestRepeatedAttemptStartsOneOperationAcrossOwners` is expected to fail.
