# n2522. A nested transaction whose RELEASE was refused committed with its parent

**Found by:** an independent tester.

**Symptom:** The `RELEASE` of a nested Knex transaction got `rate_limited`. Knex reported that transaction as failed, and the outer one committed its writes, over HTTP and WebSocket (K2).

**Cause:** Knex sends no `ROLLBACK TO` after a failed `RELEASE`, and any end could follow that refusal.

**Fix:** A refused request whose only statement is `RELEASE` gets the mark of [n2451](n2451-commit-follows-a-refused-rollback-to.md). The same request again, `ROLLBACK TO` and `ROLLBACK` still run. Cost: `COMMIT` or a different `RELEASE` now fails, and over HTTP the latter ends the stream.

**Test:** `TestSavepointWhoseReleaseWasRefusedDoesNotCommitWithItsParent` in `internal/server/hrana`. `TestInvalidEndDoesNotClearARefusedRelease` now refuses a script, so that its invalid ends still reach SQLite.
