# v55. A driver's connection fails for good after its transaction is lost (partly fixed)

**Found by.** An independent tester, with Knex, `@tursodatabase/serverless` and the Rust driver.

**Symptom.** After `transaction_timeout`, every statement of the connection failed, also after `ROLLBACK`.

**Cause.** The timeout closes the session, and over HTTP nothing replaced it.

**Fix.** A request that only ends the transaction gets a new session with the same settings and an aborted transaction. `ROLLBACK` succeeds, and `COMMIT` gives `TRANSACTION_TIMEOUT`. A session that also had a temporary table is not replaced, because a later statement could reach the main table of that name.

**Open.** Over HTTP, a stream that a move has lost, or that has expired after 30 s, still fails. The baton of a transaction would have to carry the session's settings, and earlier nodes scan only 128 bytes of it.

**Tests.** `TestStreamOverHTTPContinuesOnceItsExpiredTransactionIsEnded`. `TestRollbackOverHTTPEndsATransactionThatAMoveHasLost` is expected to fail.
