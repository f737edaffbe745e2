# t21. A transaction whose end is refused keeps the write lock

**Found by.** 2,500 writing clients of one tenant beside eight interactive transactions of the Go driver, on a node with two cores.

**Symptom.** The tenant's writes paused twice for `transaction_timeout`, and 3,400 were acknowledged in about 22 s. With 1,900 clients, which is under `max_tenant_requests`, 39,800 were in 12 s. Nothing was lost, and the neighbour got no error.

**Cause.** Writers that wait for the lock fill the tenant's request limit, so the holder's statement is refused, and then its `ROLLBACK`. A refusal [marks the baton](../one-rule-for-transactions.md) and does not reach the session, which rolls back only at the stream's next admitted request or at its timeout.

**Fix.** After a refusal by the request rate, the admission queue, or the share of requests, connections or memory, a node looks at a body of up to 2 KiB. If that only ends the transaction of its baton, it runs under a separate limit, 4,096 for a tenant and 16,384 for a node (`gateway/transaction_end.go`). A call from the refusing node to the owner was rejected: it adds work to every refusal, and turns a `COMMIT` into a rollback.

**Cost.** A refused request of up to 2 KiB is decoded once more. An admitted request pays nothing. An end can still wait 2 s in the admission queue, and a node without a descriptor for forwarding still refuses it.

**Test.** `TestTransactionEndsAtTheRequestLimit`, `TestRollbackIsExemptFromTheRequestRate`.
