# j20. A range that is found after its tenant has moved

**Found by:** an independent tester, from a limit that the design states.

**Symptom:** A node was paused for 3 s with its clocks, and committed. The store's answers took 3 s, which [hid the pause](n652-slow-answer-hides-a-pause.md) until the tenant had moved. A timestamp in the pause then selected that commit (P3, C16).

| Case | Cause | State |
|-|-|-|
| The former owner has no tenant left | Only a pack publishes a range, and a stream without tenants cuts none. The answer stayed wrong until the node stopped or got a tenant. | Fixed: such a stream looks for ranges at each heartbeat interval, with no store request. |
| The former owner crashes before a fast answer | A seal bounds the unchecked commits of the tenants in the index, and the collector had removed this one. The answer stayed wrong for good. | Fixed: the tenant stays in the index until its last commit is checked. |
| The range has not reached the manifest | A reader sees only the current owner's stream. | Open. It lasts while the manifest is unwritable, the owner is unreachable, or the former owner is down and its stream is not abandoned. |

To close the last case, a move would have to wait for a fast answer, or give every unchecked commit a range. The first blocks moves on a slow store, and the second refuses timestamps without any clock fault.

**Test:** `test/lifecycle/late_range_test.go`. `TestLaterRangeThatTheManifestRefusesSelectsNoOtherCommit` is expected to fail.
