# Safety review of the overload work

The review read the change for errors that invite a harmful retry, leaked reservations, deadlocks and listing gaps.
It found three faults. Each has a test in `hrana` that failed before the fix.

## Half a transaction committed at a disk or log limit

Deletions are admitted at a limit, so the gate can now refuse a statement in the middle of a transaction.
`BEGIN; DELETE; INSERT; COMMIT` in one pipeline committed the `DELETE` alone, and a test asserted that result.
The previous release asked the gate once, before the first write. The refusal now rolls the transaction back and ends
its session, as a refusal of disk space does. Refusing only the `COMMIT` in `hrana` would have covered one request,
and left the deletion open for the next.

The first version of the fix called `GetAutocommit` on a connection whose heap was revoked, and crashed.
`TestConnectionsShareAMemoryBudget` caught it.

## A retryable error before a commit of the same batch

Drivers report a batch's first error as that of the whole batch. Only errors after a commit became `outcome_unknown`,
so a refused step followed by a committed one invited a duplicate. The previous release has this fault too.
The first retryable error is now replaced if any step commits. Skipping the later steps was rejected: a skipped `COMMIT`
leaves a transaction open, and the repeated batch would add its writes to it.

## A transaction left open by a memory refusal

After a memory refusal no later statement runs, so `BEGIN; INSERT; SELECT; COMMIT` on a kept stream left its transaction
open and returned `rate_limited`. The retry joined that transaction and committed the row twice. The session now ends.

## Read, and not changed

- CPU slots, permits and reservations have a release on each error path that was traced.
- Only `GET /tenants` uses listing markers, and an undeletion always rewrites the binding.
- The classes of the retry budget take turns, so none starves. A seal shares its class with other writes.
