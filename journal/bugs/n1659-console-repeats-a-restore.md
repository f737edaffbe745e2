# n1659. A lost reply made the console restore twice

**Found by:** an independent tester.

**Symptom:** The connection of a restore was closed before its reply. The restore ran twice, and the undo txid on the page did not undo it (C1, K25). If a gateway answered 504 with its own JSON, the page said that the completed restore had failed.

**Cause:** Chromium repeats a POST by itself if a reused connection closes without a reply. The page also took any JSON error for that of a node.

**Fix:** The console sends a random `attempt` in its `Prefer` header. The owner answers a repetition of a fork, restore or reset with the operation that it has started. An error without a code has an unknown outcome. Cost: a table of 4,096 attempts on each node.

That table is in memory, so a repetition still ran on a restarted or new owner. An operation now waits until a create-only object names it as the one of its attempt, and every later owner answers with that operation. If its node has restarted, the poll fails and the page states an unknown outcome. A node that refuses an administrator's attempt, as during a failover, reads the object first. A field in the manifest would have needed a new format.

The cost: one serial PUT and one small permanent object for each such call. During a store outage it fails with `outcome_unknown`. So it does [at a request limit](n2274-request-limit-refuses-a-repeated-attempt.md).

**Still open:** An owner of an earlier release neither writes nor reads the object, and this release cannot change that. `TestAttemptOnAnOwnerOfAnEarlierReleaseStartsOneOperation` is expected to fail.

**Test:** `internal/server/operation/attempt_test.go`; `TestRestoreHasAnAttemptIDAndAnUnknownOutcomeAfterAGatewayError` in `test/console`.

**Closed** with the [upgrade floor](../upgrade-floor.md). Every release that runs beside this one writes and reads the object. The expected failure is deleted. Test: `format_floor_test.go`.
