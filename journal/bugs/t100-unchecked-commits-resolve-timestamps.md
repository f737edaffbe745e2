# t100. An unchecked commit resolves a timestamp

**Found by:** an independent tester, from a limit that the design states.

**Symptom:** Every node was paused for 3 s with its clocks, and the owner committed. While the store's answers [hid the pause](n652-slow-answer-hides-a-pause.md), a timestamp in it selected that commit (P3, C16). The tenant had not moved.

**Cause:** A pack stated that its commits were unchecked, but only a seal or a move turned that into a range. Readers ignored it.

**Fix:** Such a pack adds one range to those of its writer, with the lag that the last answer allows. Readers apply it to every tenant of the stream. The next pack replaces it, and no manifest gets it, so a slow store alone refuses no timestamp permanently.

| Option | Why not |
|-|-|
| Readers refuse every unchecked commit | A store that is always slow would resolve no new timestamp, even of an idle tenant. |
| A provisional range for each tenant, as in a move | Two manifest writes for each tenant that commits. |
| State only a lag of over 2.1 s, the first fix | It spared a store whose clock is slightly ahead, but left a pause of 1.1 to 2.1 s a wrong answer. |
| Read the clock again before each unchecked pack | With a store 0.5 s ahead, that delays packs by up to 0.4 s. |

Every lag of over 1.1 s is now stated. With a store 0.7 s ahead, that alone refused the time of a new commit. So a stream that states a lag sends a heartbeat every 100 ms up to 24 times after its last commit (without that bound, a reviewer measured 332 PUTs a minute on an idle node), and a reader waits up to 3 s for one that is checked. Waiting for the ordinary heartbeat failed: 5 s later, it meets the same phase of the store's second. Other resolutions pay nothing. After a partition, the simulation found packs that only the delayed answers had left unchecked, so a pack that missed its deadline reads the clock once more.

Packs of format 4 have no such range. During an upgrade, the writer therefore does read the clock again for a second, and then gives each tenant in the pack a provisional range in its time record.

**Tests:** `test/lifecycle/timestamps_slow_store_test.go`, `TestFormat4GivesUncheckedCommitsARangeUntilTheStoreChecksThem`.
