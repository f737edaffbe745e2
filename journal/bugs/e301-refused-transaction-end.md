# e301. A refused ROLLBACK or COMMIT loses later writes

[The one rule](../one-rule-for-transactions.md) has replaced this fix and those that built on it. Their tests are now in `refusal_mark_test.go`.

**Found by:** an independent tester.

**Symptom:** A WebSocket stream's `ROLLBACK` or `COMMIT` got `rate_limited`. A pool reused the stream, and its single `INSERT`s were acknowledged and then vanished. `libsql-client-go` shows it too.

**Cause:** The refusal came before the session, so the transaction stayed open while its client considered it ended. Any other refusal did the same, as did a `COMMIT` that was skipped behind an earlier failure.

**Fix:** Every outcome of a message passes through `hrana/socket_transaction.go`. If a failed message could have ended the open transaction, also inside a batch or sequence, the stream remembers that, and `hrana/refused_end.go` decides at the next statement:

| Refused | Next | Result |
|-|-|-|
| Any | The same end, or `ROLLBACK` | It runs, so a retry still works |
| Any | `BEGIN` | Rollback, then it runs |
| `ROLLBACK` | Another statement | Rollback, then it runs |
| `COMMIT` | Another statement | Rollback and one `STREAM_EXPIRED`, since the client may mean to continue the transaction |
| `RELEASE` | Another statement | `unavailable`, since the savepoint may be a nested one |

Rejected: exempting these statements from the rate covers one of many refusals. Rolling back at once breaks the documented retry. Refusing until a `ROLLBACK` leaves a pooled connection failing for good.

Cost: a client can no longer add statements to a transaction whose `COMMIT` was refused. A `COMMIT` that SQLite itself fails, for a deferred constraint, still leaves its transaction open, as documented.

**Test:** `TestWriteAfterARefusedRollbackCommitsAlone`, `TestRefusedCommitIsRepeatedOrRolledBack` and their neighbours in `internal/server/hrana`, and `TestGoDriverLosesNoWriteAfterARefusedRollbackOrCommit` in `test/clients`.
