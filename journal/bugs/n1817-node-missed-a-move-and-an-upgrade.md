# n1817. A node that missed a bucket move and the upgrade takes its cluster for a rehearsal

**Found by:** an independent tester.

**Symptom:** A node was down while a cluster of `ad6a748` moved and was upgraded. With the new `store_url` it waited for ever (O14), and advised a repeated copy. `e2624c4` joined.

**Cause:** Since [s60](s60-restarted-rehearsal-confirms-its-copy.md), a confirmation needs a location id from before the move. Releases before format 3 keep only the latest.

**Fix:** Open. The upgraded nodes have the same records as those of a rehearsal that began on such a release and was upgraded, so accepting them would let original nodes serve that copy. The error now names the remedy: an empty `data_dir`.

**Test:** `TestNodeJoinsAfterAMoveOfAnEarlierRelease` in `internal/server/node` is expected to fail.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. A node that missed a promotion joins by its cluster id, with no peer's help. A disk that missed a move by an earlier release exits at once, and its error names the empty `data_dir` as the remedy. `TestNodeThatMissedAPromotionRefusesTheFormerBucketAndJoinsTheNewOne`.
