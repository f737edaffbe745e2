# n2294. A disk that was replaced after an upgrade stops an owner in a later outage

**Found by:** an independent tester.

**Symptom:** After a completed upgrade from `ad6a748`, a replica's disk was replaced, and another node took its role. Later a replica crashed during a store outage. The owner fenced itself, and its tenants were down until the store returned (P6).

**Cause:** The fix of [n1504](n1504-peer-replaced-at-the-same-url.md) ends the epoch when a node returns without a copy that dates from before format 4. It remembered that copy after the node had left the member set, and met the node again as a learner.

**Fix:** The owner ignores such a learner, commits with its members, and ends the epoch only after a write of its index has succeeded. Forgetting a former member's copy was rejected: a recovery could count it once the node is a member again. The cost is one pack and index write, and that node cannot be a replica during the outage. A replaced member still ends the epoch at once. Waiting for the store in that case too left a member without a copy, and the failover of a killed owner did not finish.

**Test:** `TestLeaderCommitsWithoutAReplacedDiskDuringAStoreOutage` in `internal/log/replication/protocol`.
