# n2105. A node with an empty disk serves a copy that another node refuses

**Found by:** an independent tester, as a way around the fix of [n503](n503-finished-copy-overwrites-commits.md).

**Symptom:** In a bucket move, one node started with an empty disk, one waited, and one refused the incomplete copy. The first published a commit. Finishing the copy destroyed it, and then no node started (O13, O14, P1).

**Cause:** Only a data directory with another `store_url` waited for the cluster, and it held log replicas meanwhile.

**Fix:** Open.
