# n1505. An owner that is paused while its bucket is emptied does not rebuild it

**Found by:** an independent tester, as a lead.

**Symptom.** After a pause of 4.5 s that spanned the deletion, the node exited with "data_dir does not belong to this store". Its files were kept, but its tenant had no owner and no backup (O15).

**Cause.** The manifests exist only in the memory of an epoch, and [n1005](n1005-replica-change-drops-tenants.md) rewrites them only before a change of replicas ends it.

**Fix.** Open; none was attempted. A fenced owner cannot tell from an empty bucket whether another node has taken its tenants, so rewriting its manifests is unsafe.

**Test.** `TestOwnerRebuildsAnEmptiedBucketAfterItsOwnPause` is expected to fail.
