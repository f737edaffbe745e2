# n2352. One missed probe ends the wait of an empty disk

**Found by:** an independent tester, as a way around the fix of [n2105](n2105-empty-disk-serves-a-refused-copy.md).

**Symptom:** In a bucket move, a node with an empty disk waited for another, which was paused for 3 s. The first then served the incomplete copy and published a commit. Finishing the copy destroyed that commit, and then no node started (O13, O14, P1).

**Cause:** The wait depended on the latest probe alone, and a silent node did not count.

**Fix:** The process remembers a node that has matched the store without accepting it, and waits through its silence. The cost: if that node is gone for good, the wait lasts until another node joins, or it is replaced or removed.

**Test:** `TestEmptyDiskStillWaitsForANodeThatHasFallenSilent` in `internal/server/node`.
