# t21. A transaction whose end is refused keeps the write lock (open)

**Found by.** 2,500 writing clients of one tenant beside eight interactive transactions of the Go driver, on a node with two cores.

**Symptom.** The tenant's writes paused twice for `transaction_timeout`, and 3,400 were acknowledged in about 22 s. With 1,900 clients, which is under `max_tenant_requests`, 39,800 were in 12 s. Nothing was lost, and the neighbour got no error.

**Cause.** Writers that wait for the lock fill the tenant's request limit, so the holder's statement is refused, and then its `ROLLBACK`. A refusal [marks the baton](../one-rule-for-transactions.md) and does not reach the session, which rolls back only at the stream's next admitted request or at its timeout. A refusal by the admission queue takes the same path.

**Fix.** None yet. The refusing node would have to abort the session, by a call to the owner if it only forwards, on both transports. That adds work to a refusal during an overload.

**Test.** `TestRefusedRollbackReleasesTheWriteLock` is expected to fail.
