# n2293. A node that missed a bucket move misses its marker too

**Found by:** an independent tester, as three ways around the fix of [n1301](n1301-absent-node-serves-the-former-bucket.md).

**Symptom:** The node served old rows from the former bucket (O13, P6) if that bucket had failed for 3 s during the move, if its listing was stale, or if the node's `store-binding` was damaged.

**Cause:** The marker was written in one attempt, found only by a listing, and deleted by any node without a valid binding.

**Fix:** Open.
