# n2294. A disk that was replaced after an upgrade stops an owner in a later outage

**Found by:** an independent tester.

**Symptom:** After a completed upgrade from `ad6a748`, a replica's disk was replaced, and another node took its role. Later a replica crashed during a store outage. The owner fenced itself, and its tenants were down until the store returned (P6).

**Cause:** The fix of [n1504](n1504-peer-replaced-at-the-same-url.md) ends the epoch when a node returns without a copy that dates from before format 4. It remembered that copy after the node had left the member set, and met the node again as a learner.

**Fix:** Open.
