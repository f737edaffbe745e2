# s232. A node serves a copy if its former peers are silent at its start

**Found by:** CI on a loaded machine, where `TestNodesWaitWhileTheirUnchangedURLLeadsToACopy` failed.

**Symptom:** Two of four nodes restarted while their unchanged `store_url` led to a copy. On real processes they acknowledged a write there that the original lacked (O13, P6), if the other two were paused for 3 s, or with no fault but a store latency of 0.6 s. Without either, they waited.

**Cause:** The checks of [j14](j14-recent-copy-is-accepted.md) use the probes of `Membership.Join`, which end after 1 s. A handshake with a node of another store needs two store requests. A probe that times out counts as a node that is down, and nothing repeats the checks after the start.

**Open.** Peers that stay cut off look like peers that are down, and a complete copy looks like the original. Waiting for them would block every restart beside a lost machine, so no check at the start can close that case.

**Test:** `TestNodesWaitOnACopyWhileTheirFormerPeersAreCutOff` in `internal/server/node`, an expected failure.
