# j20. A range that is found after its tenant has moved

**Found by:** an independent tester, from a limit that the design states.

**Symptom:** A node was paused for 3 s with its clocks, and committed. The store's answers took 3 s, which [hid the pause](n652-slow-answer-hides-a-pause.md) until the tenant had moved. A timestamp in the pause then selected that commit (P3, C16).

| Case | Cause | State |
|-|-|-|
| The former owner has no tenant left | Only a pack publishes a range, and a stream without tenants cuts none. The answer stayed wrong until the node stopped or got a tenant. | Fixed: such a stream looks for ranges at each heartbeat interval, with no store request. |
| The former owner crashes before a fast answer | A seal bounds the unchecked commits of the tenants in the index, and the collector had removed this one. The answer stayed wrong for good. | Fixed: the tenant stays in the index until its last commit is checked. |
| The range has not reached the manifest | A reader sees only the current owner's stream. | Fixed: the new owner takes over the check. |

The handoff names the commits that no answer of the store has checked, with a reading of the former owner's clock. Before the manifest changes, the target publishes a provisional range for them in its own stream, as wide as the slow answers allow. At its first fast answer it compares that reading with its own clock. It then makes the range final, or replaces it by one that affects no timestamp. A further move passes the open check on. No stored shape is new, and a move after a fast answer does nothing of this.

| Option | Why not |
|-|-|
| The move waits for a fast answer | A slow store blocks moves. |
| Every unchecked commit gets a final range | It refuses timestamps for good without any clock fault. |
| The move only compares the two nodes' clocks | Both may have been paused, and the store may be slow for both. |
| The manifest has the provisional range, and the former owner withdraws it | A drained node stops, and then nobody can. |

**Cost.** While every request takes over a second to reach the store, timestamps within that latency of a moved tenant's unchecked commits are refused. That becomes permanent if the new owner's process also ends before one fast answer, since no other process has the reading.

A range replaces the provisional one with the same first time. So a repeated move starts a new span after the previous one. Otherwise the first target's withdrawal would also remove the second target's longer range.

**Test:** `test/lifecycle/timestamps_late_range_test.go`.
