# k1. A former owner reuses the txids of a removed successor

**Found by:** a review of the known issues, from a lead on [n1815](n1815-failover-inside-a-bucket-deletion.md).

**Symptom:** An owner was paused at txid 4, and its successor published txid 9. The bucket was emptied, and the successor was lost and removed. The former owner then served txid 4, issued txid 5 again and listed no loss (P1).

**Cause:** Before it rewrites its records from memory, a node asks the others whether they have taken its tenants. It skipped removed nodes, and so took their silence for a denial.

**Fix:** The call returns the silent nodes. If there is any, the rewritten index records a loss, so whoever seals or claims it adds a gap. Three further cases of the kind:

- The owner has already seen its failover, and rewrites the abandoned index: that gets the loss too.
- A node may claim from a cached index without the loss, so the rewrite waits for those caches, a minute at most.
- The successor joined during the pause, and the owner has never heard of it: each reply lists the nodes that its sender knows.

The source of a handoff with an unknown outcome has an open epoch, in which no loss can be recorded. It does not rewrite that manifest while any node is silent, and the tenant stays down with its files.

A later change of schedules showed one more case. The owner reached the emptied store before its replicas, recreated its index in the running epoch, and then sealed that without a loss. It now recreates a lost index only after a replica has confirmed the epoch, and ends the epoch after 15 s without one.

**Cost:** A node that was removed long before also causes the gap. Exempting those that the owner knew as removed was rejected: the id may have been used again during the pause. A successor that had itself accepted a loss is [v3](v3-successor-with-its-own-gap.md).

**Test:** `removed_successor_test.go` in `test/lifecycle`. Its four tests failed without their part of the fix.
