# n1505. An owner that is paused while its bucket is emptied does not rebuild it

**Found by:** an independent tester, as a lead.

**Symptom.** After a pause of 4.5 s that spanned the deletion, the node exited with "data_dir does not belong to this store". Its files were kept, but its tenant had no owner and no backup (O15).

**Cause.** The manifests exist only in the memory of an epoch, and [n1005](n1005-replica-change-drops-tenants.md) rewrites them only before a change of replicas ends it.

**Fix.** If its index is lost when an epoch ends, the node asks every node that may own tenants what followed the fence (`server/node/lost_epoch.go`). It rewrites the manifests that nobody has taken, and then the index. It marks the stream abandoned if a tenant was taken or a node has the abandoned index in its cache. It writes nothing if another node's store has the index, or holds a log of a later epoch.

A first version then ran an ordinary recovery. That found no quorum, because copies answer as empty once they have heard of a seal. The node now seals from its own log, at its last durable frame: the end of the file may hold transactions whose txids a successor has reused.

The cost: one index read at each fence. The node waits while such a node is silent or runs an earlier release, until it answers or is [removed](s64-removal-in-an-emptied-bucket.md).

**Test.** `TestOwnerRebuildsAnEmptiedBucketAfterItsOwnPause` empties the bucket at five steps of the failover. `TestPausedOwnerLeavesATakenTenantToItsSilentSuccessorInAnEmptiedBucket` checks the wait.
