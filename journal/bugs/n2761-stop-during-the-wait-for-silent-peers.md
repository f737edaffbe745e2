# n2761. A stop during the wait for silent peers seals the log on a copy

**Found by:** an independent tester, as a remainder of [s232](s232-silent-peers-let-a-node-serve-a-copy.md). Before that fix, the node served the copy.

**Symptom:** A node with `log_replicas: 0` crashed with an unpublished commit, and restarted while its unchanged `store_url` led to a copy and its peers were paused. SIGTERM after 2.5 s made it write a pack to the copy and exit with code 0, in 3 of 3 runs (O13). If the peers had resumed first, it wrote none and exited with code 1. Started on the original, it still had the commit. With two replicas, the seal lacked a quorum.

**Cause:** `Join` and `WaitForSilentPeers` return no error when their context ends. `joinCluster` then finds no peer on another store and opens the store gate, which lets `sealRemainingLog` write.

**Fix:** At an unchanged URL, `joinCluster` returns the context's error after the wait. Cost: a crashed node that is stopped during the wait on the right store exits with an error after the seal's timeout, and keeps its log unpublished.

**Test:** `TestStopDuringTheWaitForSilentPeersDoesNotSealTheLogOnACopy` in `internal/server/node`.
