# n2105. A node with an empty disk serves a copy that another node refuses

**Found by:** an independent tester, as a way around the fix of [n503](n503-finished-copy-overwrites-commits.md).

**Symptom:** In a bucket move, one node started with an empty disk, one waited, and one refused the incomplete copy. The first published a commit. Finishing the copy destroyed it, and then no node started (O13, O14, P1).

**Cause:** Only a data directory with another `store_url` waited for the cluster, and it held log replicas meanwhile.

**Fix:** An empty disk opens no epoch while a neighbor has yet to accept the store, unless another has confirmed it or serves there. The cost is a round of probes at a first start, and a new cluster waits for a node that answers but cannot pass its checks.

One case stays open: empty disks that need no other node as a replica, and start while no other answers. To them the copy looks exactly like a rebuild or a rehearsal, which must serve.

No fix exists. An empty disk has only the bucket and the network to go by, and a rehearsal on the same copy gives it the same of both. Three remedies were rejected unbuilt:

- Waiting for the silent nodes blocks a rehearsal or rebuild with fewer nodes (O7, O14).
- Checking the copy needs the list of what it should hold, which only the owners' disks have. A list in the bucket is copied or omitted like any object.
- A refusing node could leave a marker in the copy. That misses empty disks that start before it, and blocks the documented recovery from an outdated copy, which is a refusal followed by empty disks.

**Test:** `empty_disk_move_test.go` in `internal/server/node`. `TestEmptyDiskThatStartsFirstDoesNotServeARefusedCopy` is expected to fail.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. No disk serves a copy until a command has activated it. `TestNoDiskServesACopyAtAnyURL`.
