# n2351. An empty disk serves a refused copy after a restart

**Found by:** an independent tester, as a way around the fix of [n2105](n2105-empty-disk-serves-a-refused-copy.md).

**Symptom:** In a bucket move, a node with an empty disk waited for the others, and was restarted. It then served the incomplete copy and published a commit. Finishing the copy destroyed that commit, and then no node started (O13, O14, P1).

**Cause:** The node created the log of its next epoch before it waited. Its next process derived a stream position from that log's name, and so no longer counted as an empty disk.

**Fix:** A node waits while its data directory has no store binding. The cost is that one with a damaged binding, or of the first release, waits for its starting neighbors too.

**Test:** `TestEmptyDiskStillWaitsAfterARestart` in `internal/server/node`.
