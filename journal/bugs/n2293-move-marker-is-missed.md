# n2293. A node that missed a bucket move misses its marker too

**Found by:** an independent tester, as three ways around the fix of [n1301](n1301-absent-node-serves-the-former-bucket.md).

**Symptom:** The node served old rows from the former bucket (O13, P6) if that bucket had failed for 3 s during the move, if its listing was stale, or if the node's `store-binding` was damaged.

**Cause:** The marker was written in one attempt, found only by a listing, and deleted by any node without a valid binding.

**Fix:** The node retries an outage for 30 days. Its store binding holds the marker, since at first a restart ended the retries. The last marker is also stored under a fixed key. Only a node that has no record in the bucket, or has a marker of its own, deletes the markers; [n2431](n2431-new-node-deletes-move-markers.md) removed the first exception. The cost: one more read at each start and fence, and for those 30 days an attempt a minute at a former endpoint that is gone.

**Test:** `move_marker_test.go` in `internal/server/node`.
