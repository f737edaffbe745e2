# s232. A node serves a copy if its former peers are silent at its start

**Found by:** CI on a loaded machine, where `TestNodesWaitWhileTheirUnchangedURLLeadsToACopy` failed.

**Symptom:** Two of four nodes restarted while their unchanged `store_url` led to a copy. On real processes they acknowledged a write there that the original lacked (O13, P6), if the other two were paused for 3 s, or with no fault but a store latency of 0.6 s. Without either, they waited.

**Cause:** The checks of [j14](j14-recent-copy-is-accepted.md) use the probes of `Membership.Join`, which end after 1 s. A handshake with a node of another store needs two store requests. A probe that times out counts as a node that is down, and nothing repeats the checks after the start.

**Fix, in part:** At an unchanged URL, a starting node waits up to 6 s more for the handshakes of former peers that have not shown their store, and repeats a greeting that times out for about 3 s. It does not wait while a neighbor serves its store, because that neighbor could fail it over. The nodes then waited at store latencies of 0.6 s and 2 s, and after a pause of 3 s.

**Cost:** A restart beside one serving and one silent peer takes 2 s, as before. If two of three nodes restart together, it takes 5 s beside a paused peer and 8 s beside one whose store requests hang, instead of 2 s. They kept their tenant.

**Open.** After a pause of 8 s, the nodes still served the copy. Peers that stay cut off look like peers that are down, and a complete copy looks like the original. Waiting for them would block every restart beside a lost machine, so no check at the start can close that case. Stopping a node when a former peer first answers from another store was rejected without a trial: both sides see the same, so a misdirected peer would stop nodes of the original, and writes are acknowledged by then.

**Test:** `TestNodesWaitOnACopyWhileHandshakesOutlastTheProbes` in `internal/server/node`. `TestNodesWaitOnACopyWhileTheirFormerPeersAreCutOff` is an expected failure.

**Closed** by [the cluster record](../cluster-record.md). A copy made through the S3 API has other anchors, so every node refuses it whatever its peers do. A clone that keeps `Last-Modified` is [assumption A1](../assumptions-a1-a4.md). `TestNodesRefuseACopyWhileTheirFormerPeersAreCutOff`.
